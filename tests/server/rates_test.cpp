// A shard that sends for two drains keeps each to its own rate.
#include "tests/server/shard_stage.h"

namespace pagepool {
namespace {

/// The shard gives up the primary of one run, and moves the backup of another off kSecond.
class TwoJobs : public ShardStage {
 protected:
  static constexpr Range kOwn{kRun.first, kRun.first + 50};
  static constexpr Range kPartners{kOwn.end, kRun.end};
  static constexpr uint32_t kJob = 9;

  void begin(uint64_t own_rate, uint64_t partners_rate, bool repairs = false) {
    start(pair(kSelf, kSecond, 1));
    const LinkId client = connect_client(1);
    for (const Range range : {kOwn, kPartners}) {
      Access message = access(Operation::write, 1);
      message.key = range.first;
      message.sequence = range.first;
      message.checksum = page_checksum(range.first, filled(1));
      tell(client, message, filled(1));
      confirm_writes(kSecond);
    }
    Placement moving = pair(kSelf, kSecond, 1);
    moving.target = kThird;
    moving.since = Epoch{2};
    moving.slice = 256;
    Placement filling = pair(kSelf, kSecond, 3);
    filling.incoming = kThird;
    if (repairs) filling.backup = kNoShard;
    View view{.self = kSelf, .position = {1, 1}, .horizon = Epoch{3}, .newest = kThird};
    view.runs = {{kOwn, moving}, {kPartners, filling}};
    view.newest_client = kNewestClient;
    view.pages_per_second = own_rate;
    view.paces = {{kJob, {kSecond}, partners_rate}};
    view.drains = true;
    view.rated = rated_;
    tell(directory(), view);
    for (const auto& [revoke, none] : network_.take<Revoke>(client)) tell(client, Revoked{revoke.id});
    pass(1ms);
    confirm_pages(kThird);
  }
  uint64_t reported_for_job(uint32_t job = kJob) {
    pass(kStageSettings.heartbeat);
    uint64_t pages = 0;
    for (const auto& [report, none] : network_.take<Report>(directory())) {
      for (const PacedPages& paced : report.paced) pages += paced.job == job ? paced.pages : 0;
    }
    return pages;
  }

  std::vector<ShardId> rated_;
};

TEST_F(TwoJobs, AJobWithNoLimitPassesOneThatWaitsForItsRate) {
  begin(1, 0);
  EXPECT_EQ(network_.take_one<Filled>(directory()).range, kPartners);
  EXPECT_EQ(shard_.stats().counters.pages_sent, 1);
  EXPECT_EQ(reported_for_job(), 1);
}

TEST_F(TwoJobs, AJobWithAPaceKeepsToIt) {
  begin(0, 1);
  EXPECT_TRUE(network_.take<Filled>(directory()).empty());
  EXPECT_EQ(shard_.stats().counters.pages_sent, 1);
  EXPECT_EQ(reported_for_job(), 0);
}

TEST_F(TwoJobs, AnOperatorsRateIsReservedHereAndAtTheReceiver) {
  rated_ = {kSecond};
  begin(0, 1);
  EXPECT_EQ(shard_.background().reservation.share, 1.0 / 3);
  pass(1100ms);
  EXPECT_TRUE(network_.take_one<Ask>(bulk(kThird)).has_rate);
}

TEST_F(TwoJobs, TheRateOfOneReservesNothingForTheOther) {
  rated_ = {kSelf};
  begin(0, 1);
  EXPECT_EQ(shard_.background().reservation.share, 1.0 / 8);
  pass(1100ms);
  EXPECT_FALSE(network_.take_one<Ask>(bulk(kThird)).has_rate);
}

TEST_F(TwoJobs, ARepairIsReportedApartFromBoth) {
  begin(1, 1, true);
  EXPECT_EQ(shard_.stats().counters.pages_sent, 1);
  EXPECT_EQ(reported_for_job(0), 1);
}

}  // namespace
}  // namespace pagepool
