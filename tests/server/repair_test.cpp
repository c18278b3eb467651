#include "tests/server/shard_stage.h"

namespace pagepool {
namespace {

class Repairs : public ShardStage {
 protected:
  static Placement kept_by(ShardId survivor, ShardId incoming, std::vector<ShardId> partial_backups,
                           uint64_t epoch) {
    Placement placement = pair(survivor, kNoShard, epoch);
    placement.incoming = incoming;
    placement.lineage = {
        .former = ShardId{9}, .survivor = survivor, .partial_backups = std::move(partial_backups)};
    return placement;
  }

  void refuse_pages(ShardId receiver) {
    give_credit(receiver);
    for (const auto& [chunk, pages] : network_.take<Pages>(bulk(receiver)))
      tell(bulk(receiver), PagesReceived{chunk.transfer, chunk.range, 0, Receipt::kFull});
  }
};

TEST_F(Repairs, AFullPartialBackupIsReportedAndTriedAgain) {
  Placement short_of_a_copy = pair(kSelf, kNoShard, 1);
  short_of_a_copy.incoming = kThird;
  start(short_of_a_copy);
  give_credit(kThird);
  const auto chunk = network_.take_one<Pages>(bulk(kThird));
  tell(bulk(kThird), PagesReceived{chunk.transfer, chunk.range, 0, Receipt::kFull});
  EXPECT_TRUE(network_.take_one<Filled>(directory()).failed);

  pass(Settings{}.heartbeat);
  confirm_pages(kThird);
  EXPECT_FALSE(network_.take_one<Filled>(directory()).failed);
}

// A growth that is called off takes the end of the region's last run, and leaves its epoch.
class ShortenedRun : public Repairs {
 protected:
  static constexpr Range kRest{kRun.first, kPage};

  void shorten() { change({kRest.end, kRun.end}, {}); }
};

TEST_F(ShortenedRun, ItsRepairGoesOn) {
  start(kept_by(kSelf, kThird, {kThird}, 1));
  shorten();
  confirm_pages(kThird);
  EXPECT_EQ(network_.take_one<Filled>(directory()).range, kRest);
}

TEST_F(ShortenedRun, ItsRepairKeepsItsPlaceInTheLine) {
  start(pair(kSelf, kSecond, 1));
  for (uint64_t page = 0; page < 5; ++page) {
    const PageKey first = kRun.first + page;
    change({first, page < 4 ? first + 1 : kRun.end}, kept_by(kSelf, kThird, {kThird}, 2 + page));
  }
  shorten();
  confirm_pages(kThird);
  confirm_pages(kThird);
  uint64_t repaired = 0;
  for (const auto& [report, none] : network_.take<Filled>(directory())) repaired += report.range.size();
  EXPECT_EQ(repaired, kRest.size());
}

TEST_F(ShortenedRun, ItsReportIsRepeatedToANewDirectory) {
  const Placement run = kept_by(kSelf, kThird, {kThird}, 1);
  start(run);
  confirm_pages(kThird);
  ASSERT_EQ(network_.take_one<Filled>(directory()).range, kRun);
  View view{.complete = true, .self = kSelf, .position = {1, 1}, .horizon = run.epoch, .newest = kThird};
  for (const ShardId shard : {kSelf, kSecond, kThird}) view.members.push_back({shard, address_of(shard)});
  view.runs.push_back({kRest, run});
  tell(directory(), view);
  EXPECT_EQ(network_.take_one<Filled>(directory()).range, kRest);
}

TEST_F(Repairs, APartnerThatAnswersHeartbeatsAndLosesPagesIsReported) {
  start(pair(kSecond, kSelf, 1));
  back_up_writes({kPage});
  change(kRun, kept_by(kSelf, kThird, {kThird}, 2), kSecond);
  pass(kStageSettings.heartbeat);
  const auto is_reported_within = [&](Duration span, bool gives_credit) {
    bool reported = false;
    for (const Instant end = now_ + span; now_ < end;) {
      const LinkId heartbeats{raw(partner(kThird)) + 1};
      for (const auto& [ping, none] : network_.take<Ping>(heartbeats)) tell(heartbeats, Pong{ping.number});
      grant_leases(kThird);
      gives_credit ? give_credit(kThird) : pass(10ms);
      for (const auto& [report, none] : network_.take<Report>(directory())) {
        EXPECT_TRUE(report.suspects.empty());
        for (const Trouble& trouble : report.troubles)
          reported = reported || (trouble.unreachable && trouble.shard == kThird);
      }
      change(kRun, kept_by(kSelf, kThird, {kThird}, 2));
    }
    return reported;
  };
  const Duration timeout = kStageSettings.link_timeout;
  EXPECT_FALSE(is_reported_within(4 * timeout, false)) << "it is only busy";
  EXPECT_FALSE(is_reported_within(timeout * 3 / 2, true));
  EXPECT_TRUE(is_reported_within(2 * timeout, true));
}

TEST_F(Repairs, WhatAFullPartialBackupHasTakenIsReportedAsWhole) {
  start(pair(kSecond, kSelf, 1));
  back_up_writes({kPage, kPage + 1});
  change(kRun, kept_by(kSelf, kThird, {kThird}, 2), kSecond);
  pass(100ms);
  const uint64_t transfer = network_.take<Ask>(bulk(kThird)).at(0).message.transfer;
  tell(bulk(kThird), Credit{transfer, 1});
  pass(10ms);
  tell(bulk(kThird), Credit{transfer, 1});
  std::ignore = network_.take<Ask>(bulk(kThird));
  const auto chunks = network_.take<Pages>(bulk(kThird));
  const Pages& first = chunks.at(0).message;
  tell(bulk(kThird), PagesReceived{first.transfer, first.range, 1, Receipt::kStored});
  tell(bulk(kThird), PagesReceived{first.transfer, chunks.at(1).message.range, 0, Receipt::kFull});

  const auto reports = network_.take<Filled>(directory());
  ASSERT_EQ(reports.size(), 2);
  EXPECT_EQ(reports[0].message.range, first.range);
  EXPECT_FALSE(reports[0].message.failed);
  EXPECT_TRUE(reports[1].message.failed);

  // The verdict on the first part does not end the rest.
  change(first.range, pair(kSelf, kThird, 3));
  pass(Settings{}.heartbeat);
  confirm_pages(kThird);
  const auto rest = network_.take_one<Filled>(directory());
  EXPECT_EQ(rest.range, (Range{first.range.end, kRun.end}));
  EXPECT_FALSE(rest.failed);
}

TEST_F(Repairs, ThoseThatFindTheirPartialBackupFullLetOthersGoAhead) {
  start(pair(kSelf, kSecond, 1));
  for (uint64_t index = 0; index < 8; ++index)
    change(only(kRun.first + index), kept_by(kSelf, kThird, {kThird}, 2 + index));
  change(only(kRun.end - 1), kept_by(kSelf, kSecond, {kSecond}, 10));
  for (int round = 0; round < 6; ++round) {
    refuse_pages(kThird);
    pass(Settings{}.heartbeat);
    confirm_pages(kSecond);
  }
  const auto reports = network_.take<Filled>(directory());
  EXPECT_EQ(std::ranges::count(reports, false, [](const auto& report) { return report.message.failed; }), 1);
}

TEST_F(Repairs, AMergeGoesAheadOfFillsWhosePagesAreInService) {
  start(pair(kSelf, kSecond, 1));
  for (uint64_t index = 0; index < 8; ++index)
    change(only(kRun.first + index), kept_by(kSelf, kThird, {kThird}, 2 + index));
  Placement merging = kept_by(kSelf, kSecond, {kSecond}, 10);
  merging.condition = Condition::kMerging;
  merging.lineage.survivor = ShardId{8};
  merging.sources = {kSecond};
  change(only(kRun.end - 1), merging);
  const auto pull = network_.take_one<Pull>(partner(kSecond));
  const PageHeader page{pull.range.first, {Epoch{1}, 1}, page_checksum(pull.range.first, filled(1))};
  tell(connect_peer(kSecond), Pages{1, Purpose::kMerge, pull.epoch, kSecond, pull.range, {page}}, filled(1));
  pass(10ms);
  EXPECT_EQ(network_.take<Ask>(bulk(kSecond)).at(0).message.priority, Priority::kAwaited);
}

TEST_F(Repairs, AReplacedPartialBackupKeepsItsWritesForAMergeAndOutwaitsItsGrant) {
  start(kept_by(kSecond, kSelf, {kSelf}, 1));
  back_up_writes({kPage});
  change(kRun, kept_by(kSecond, kThird, {kSelf, kThird}, 2));
  const LinkId merger = connect_peer(kThird);
  const Pull pull{Purpose::kMerge, Epoch{3}, kSelf, kRun, ShardId{9}};
  tell(merger, pull);
  EXPECT_EQ(network_.noted("member_pulled_for_merge"), 0);

  Placement merging = kept_by(kSecond, kNoShard, {kSelf, kThird}, 3);
  merging.condition = Condition::kMerging;
  merging.primary = kThird;
  change(kRun, merging, kSecond);
  tell(merger, pull);
  pass(90ms);
  EXPECT_EQ(bulk(kThird), kNoLink);
  pass(10ms);
  give_credit(kThird);
  EXPECT_EQ(network_.take_one<Pages>(bulk(kThird)).pages.at(0).key, kPage);

  change(kRun, pair(kThird, ShardId{4}, 4));
  EXPECT_EQ(shard_.stats().pages_held, 0);
}

TEST_F(Repairs, APartialBackupThatIsAppointedAgainKeepsItsWritesButOnlyWithinOneLineage) {
  start(kept_by(kSecond, kSelf, {kSelf}, 1));
  back_up_writes({kPage});
  change(kRun, kept_by(kSecond, kThird, {kSelf, kThird}, 2));
  change(kRun, kept_by(kSecond, kSelf, {kSelf, kThird}, 3));
  EXPECT_EQ(shard_.stats().pages_held, 1);

  Placement later = kept_by(kSecond, kThird, {kSelf, kThird}, 9);
  later.lineage.former = ShardId{10};
  change(kRun, later);
  EXPECT_EQ(shard_.stats().pages_held, 0);
}

TEST(RetainedCopies, APartialBackupLendsOnlyWhatItHeldUnderThatLineage) {
  HeapBlocks blocks;
  FramePool frames(blocks, 10);
  Copies copies(frames, ShardId{8});
  const std::vector<std::byte> page(kPageSize);
  for (const PageKey key : {1, 2, 3}) ASSERT_TRUE(copies.pages.put(key, {}, page));
  copies.notes.set_former({1, 3}, ShardId{7});
  copies.notes.set_former(only(2), kNoShard);
  RetainedCopies retained;
  retained.retain(ShardId{8}, std::move(copies), {});

  const auto lent =
      retained.lend(ShardId{8}, {0, 10}, ShardId{7}).value_or(RetainedCopies::Loan{}).copies.lock();
  ASSERT_TRUE(lent);
  EXPECT_TRUE(lent->pages.find(1));
  EXPECT_EQ(frames.used(), 1U);
}

TEST(RetainedCopies, OnlyOneWithNoPageNoRecordAndNoGrantIsSpent) {
  HeapBlocks blocks;
  FramePool frames(blocks, 10);
  Copies with_page(frames, ShardId{1});
  ASSERT_TRUE(with_page.pages.put(1, {}, std::vector<std::byte>(kPageSize)));
  Copies with_record(frames, ShardId{2});
  ASSERT_TRUE(with_record.keep({.key = 1}));
  RetainedCopies retained;
  retained.retain(ShardId{1}, std::move(with_page), {});
  retained.retain(ShardId{2}, std::move(with_record), {});
  retained.retain(ShardId{3}, Copies(frames, ShardId{3}), Instant{2s});

  EXPECT_TRUE(retained.spent(Instant{1s}).empty());
  EXPECT_EQ(retained.spent(Instant{2s}), std::vector{ShardId{3}});
}

}  // namespace
}  // namespace pagepool
