#include "tests/server/shard_stage.h"

namespace pagepool {
namespace {

constexpr Duration kTerm = Settings{}.host_lease;

class NodeLeases : public ShardStage {
 protected:
  void SetUp() override {
    start(pair(kSelf, kSecond, 1));
    host_ = connect_host(1);
    welcomed_ = network_.take_one<HostWelcome>(host_).stamp;
    renew_until(welcomed_ + kTerm);
  }

  void renew_until(Instant end) { tell(host_, Renew{.sent = now_, .lease_end = end}); }

  /// Whether a write that comes at `when` is taken, although it claims a lease that is still running.
  bool takes_write_at(Instant when) {
    now_ = when;
    const uint64_t before = shard_.stats().counters.writes;
    write(host_, 1, before + 1, 0xaa);
    return shard_.stats().counters.writes > before;
  }

  bool reads_alone() {
    read(host_, 1);
    const bool alone = !is_unanswered(host_);
    grant_leases(kSecond);
    EXPECT_EQ(is_unanswered(host_), alone);
    return alone;
  }

  LinkId host_{};
  Instant welcomed_{};
};

TEST_F(NodeLeases, WritesThatTrickleInDoNotExtendALease) {
  EXPECT_TRUE(takes_write_at(welcomed_ + kTerm - 1s));
  EXPECT_FALSE(takes_write_at(welcomed_ + kTerm));
  EXPECT_FALSE(network_.is_open(host_));
}

TEST_F(NodeLeases, ANewDirectoryIsToldOfTheHostsWhoseLeaseRuns) {
  const auto listed = [this] {
    std::ignore = network_.take<Report>(directory());
    start(pair(kSelf, kSecond, 1));
    return network_.take<Report>(directory()).at(0).message.leased_hosts;
  };
  connect_host(2);  // It never asks for a lease.
  EXPECT_EQ(listed(), std::vector{HostId{1}});
  pass(kTerm);
  EXPECT_TRUE(listed().empty());
}

TEST_F(NodeLeases, ARenewalCountsFromItsSendingHoweverLateItComes) {
  now_ += 4s;
  renew_until(welcomed_ + 1s + kTerm);
  EXPECT_TRUE(takes_write_at(welcomed_ + kTerm));
  EXPECT_FALSE(takes_write_at(welcomed_ + 1s + kTerm));
  EXPECT_FALSE(network_.is_open(host_));
}

TEST_F(NodeLeases, NoRenewalGivesMoreThanATerm) {
  renew_until(kNever);
  EXPECT_FALSE(takes_write_at(now_ + kTerm));
}

TEST_F(NodeLeases, AHelloDoesNotExtendALease) {
  now_ += 4s;
  host_ = connect_host(1, 2);
  ASSERT_EQ(network_.take_one<HostWelcome>(host_).standing, Standing::kContinued);
  EXPECT_FALSE(takes_write_at(welcomed_ + kTerm));
}

TEST_F(NodeLeases, AParkedAccessEndsWithTheLeaseThatItWasSentUnder) {
  Access early = access(Operation::write, 2);
  early.checksum = page_checksum(kPage, filled(1));
  early.sequence = 1;
  early.lease_end = now_ + 10ms;
  tell(host_, early, filled(1));
  ASSERT_EQ(shard_.stats().parked_accesses, 1U);
  pass(10ms);
  change(kRun, pair(kSelf, kSecond, 2));
  EXPECT_EQ(answer(host_).verdict, Verdict::kBusy);
  EXPECT_EQ(shard_.stats().counters.writes, 0U);
}

TEST_F(NodeLeases, AReadLeaseIsNotTrustedOnceBothClocksHaveBeenRestored) {
  ASSERT_FALSE(reads_alone());
  ASSERT_TRUE(reads_alone());
  network_.set_clock_id(ClockId{1});
  EXPECT_TRUE(reads_alone());
  host_clock_ = ClockId{3};
  EXPECT_FALSE(reads_alone());
  network_.set_clock_id(kSteadyClock);
  EXPECT_TRUE(reads_alone());
}

}  // namespace
}  // namespace pagepool
