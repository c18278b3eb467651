#include "tests/server/shard_stage.h"

namespace pagepool {
namespace {

constexpr Duration kTerm = Settings{}.host_lease;

class ShardLeases : public ShardStage {
 protected:
  void SetUp() override {
    start(pair(kSelf, kSecond, 1));
    client_ = connect_client(1);
    welcomed_ = network_.take_one<ClientWelcome>(client_).stamp;
    renew_until(welcomed_ + kTerm);
  }

  void renew_until(Instant end) { tell(client_, Renew{.sent = now_, .lease_end = end}); }

  /// Whether a write that comes at `when` is taken, although it claims a lease that is still running.
  bool takes_write_at(Instant when) {
    now_ = when;
    const uint64_t before = shard_.stats().counters.writes;
    write(client_, 1, before + 1, 0xaa);
    return shard_.stats().counters.writes > before;
  }

  bool reads_alone() {
    read(client_, 1);
    const bool alone = !is_unanswered(client_);
    grant_leases(kSecond);
    EXPECT_EQ(is_unanswered(client_), alone);
    return alone;
  }

  LinkId client_{};
  Instant welcomed_{};
};

TEST_F(ShardLeases, ATurnFreesAsManyReadsAsItsRoundParked) {
  constexpr size_t kReads = 1000;
  grant_leases(kSecond);
  now_ += 2 * Settings{}.read_lease;
  for (size_t count = 0; count < kReads; ++count) deliver(shard_, client_, access(Operation::read, 1), now_);
  std::ignore = shard_.on_turn(now_);
  ASSERT_EQ(shard_.stats().parked_accesses, kReads);
  // The next round brings as many again, and then the grant that the first were waiting for.
  for (size_t count = 0; count < kReads; ++count) deliver(shard_, client_, access(Operation::read, 1), now_);
  for (const auto& [ping, none] : network_.take<Ping>(partner(kSecond)))
    deliver(shard_, partner(kSecond), Pong{ping.number, ping.asked, ping.lease}, now_);
  std::ignore = shard_.on_turn(now_);
  EXPECT_GE(network_.take<Answer>(client_).size(), kReads);
}

TEST_F(ShardLeases, ASlowShardFreesNoMoreReadsInATurnThanItServesInAHeartbeat) {
  constexpr size_t kInHeartbeat = 200;
  const auto bring_reads = [&](size_t reads) {
    for (size_t count = 0; count < reads; ++count) deliver(shard_, client_, access(Operation::read, 1), now_);
  };
  const auto grant = [&] {
    for (const auto& [ping, none] : network_.take<Ping>(partner(kSecond)))
      deliver(shard_, partner(kSecond), Pong{ping.number, ping.asked, ping.lease}, now_);
  };
  const auto answers_of_turn = [&] {
    std::ignore = shard_.on_turn(now_);
    return network_.take<Answer>(client_).size();
  };
  grant_leases(kSecond);
  now_ += 2 * Settings{}.read_lease;
  bring_reads(kInHeartbeat);
  ASSERT_EQ(answers_of_turn(), 0);
  bring_reads(kInHeartbeat);
  grant();
  const size_t served = answers_of_turn();
  ASSERT_GE(served, kInHeartbeat);

  now_ += Settings{}.heartbeat * static_cast<int64_t>(served / kInHeartbeat);
  bring_reads(5 * kInHeartbeat);
  ASSERT_EQ(answers_of_turn(), 0);
  bring_reads(5 * kInHeartbeat);
  grant();
  EXPECT_EQ(answers_of_turn(), kInHeartbeat);
  pass(1us);
  EXPECT_GE(network_.take<Answer>(client_).size(), 4 * kInHeartbeat) << "the next turns free the rest";
}

TEST_F(ShardLeases, WritesThatTrickleInDoNotExtendALease) {
  EXPECT_TRUE(takes_write_at(welcomed_ + kTerm - 1s));
  EXPECT_FALSE(takes_write_at(welcomed_ + kTerm));
  EXPECT_FALSE(network_.is_open(client_));
}

TEST_F(ShardLeases, ANewDirectoryIsToldOfTheClientsWhoseLeaseRuns) {
  const auto listed = [this] {
    std::ignore = network_.take<Report>(directory());
    start(pair(kSelf, kSecond, 1));
    return network_.take<Report>(directory()).at(0).message.leased_clients;
  };
  connect_client(2);  // It never asks for a lease.
  EXPECT_EQ(listed(), std::vector{ClientId{1}});
  pass(kTerm);
  EXPECT_TRUE(listed().empty());
}

TEST_F(ShardLeases, ARenewalCountsFromItsSendingHoweverLateItComes) {
  now_ += 4s;
  renew_until(welcomed_ + 1s + kTerm);
  EXPECT_TRUE(takes_write_at(welcomed_ + kTerm));
  EXPECT_FALSE(takes_write_at(welcomed_ + 1s + kTerm));
  EXPECT_FALSE(network_.is_open(client_));
}

TEST_F(ShardLeases, NoRenewalGivesMoreThanATerm) {
  renew_until(kNever);
  EXPECT_FALSE(takes_write_at(now_ + kTerm));
}

TEST_F(ShardLeases, ARenewalGetsTheLengthThatItsClientKnewAndIsToldTheNewOne) {
  ASSERT_EQ(network_.take_one<Renewed>(client_).lease, kTerm);
  tell(directory(), View{.self = kSelf,
                         .position = {1, 1},
                         .newest_client = kNewestClient,
                         .settings = {{"host_lease", Duration(1s).count()}}});
  now_ += 2s;
  renew_until(now_ + kTerm);
  EXPECT_EQ(network_.take_one<Renewed>(client_).lease, 1s);
  ASSERT_TRUE(takes_write_at(now_ + kTerm - 1ms));
  renew_until(kNever);
  EXPECT_FALSE(takes_write_at(now_ + 1s));
}

TEST_F(ShardLeases, AHelloDoesNotExtendALease) {
  now_ += 4s;
  client_ = connect_client(1, 2);
  ASSERT_EQ(network_.take_one<ClientWelcome>(client_).standing, Standing::kContinued);
  EXPECT_FALSE(takes_write_at(welcomed_ + kTerm));
}

TEST_F(ShardLeases, AWelcomeThatNeedsVouchingForNamesTheMembers) {
  change(kRun, pair(kSelf, kSecond, 1), kThird);
  now_ += 2 * kTerm;
  client_ = connect(Role::kClient);
  tell(client_, ClientHello{.client = ClientId{1}, .shard = kSelf, .generation = 2, .has_lease = true});
  const auto welcome = network_.take_one<ClientWelcome>(client_);
  EXPECT_EQ(welcome.standing, Standing::kNew);
  EXPECT_GE(welcome.newest, kThird);
  EXPECT_EQ(std::ranges::count(welcome.members, kSecond), 1);
  EXPECT_EQ(std::ranges::count(welcome.members, kThird), 0);
}

TEST_F(ShardLeases, AParkedAccessEndsWithTheLeaseThatItWasSentUnder) {
  Access early = access(Operation::write, 2);
  early.checksum = page_checksum(kPage, filled(1));
  early.sequence = 1;
  early.lease_end = now_ + 10ms;
  tell(client_, early, filled(1));
  ASSERT_EQ(shard_.stats().parked_accesses, 1U);
  pass(10ms);
  change(kRun, pair(kSelf, kSecond, 2));
  EXPECT_EQ(answer(client_).verdict, Verdict::kBusy);
  EXPECT_EQ(shard_.stats().counters.writes, 0U);
}

TEST_F(ShardLeases, AWriteTakesAnEarlyRenewalAlongOnlyWhileReadsUseTheLease) {
  constexpr Duration kLease = kStageSettings.read_lease;
  uint64_t sequence = 0;
  // The first heartbeat is before all this, and the others only come in pass().
  const auto pings_with_write = [&](Duration later) {
    Access message = access(Operation::write, 1);
    message.sequence = ++sequence;
    message.checksum = page_checksum(kPage, filled(1));
    std::ignore = network_.take<Ping>(partner(kSecond));
    deliver(shard_, client_, message, now_ += later, filled(1));
    return network_.take<Ping>(partner(kSecond)).size();
  };
  EXPECT_EQ(pings_with_write(kLease * 3 / 10), 0);
  ASSERT_FALSE(reads_alone());
  EXPECT_EQ(pings_with_write(kLease / 10), 0);
  EXPECT_EQ(pings_with_write(kLease / 5), 1);
  EXPECT_EQ(pings_with_write(kLease / 10), 0);
  EXPECT_EQ(pings_with_write(kLease), 0);
}

TEST_F(ShardLeases, AClockThatSeemsSteadyIsTrustedOnlyWhileThePoolDeclaresBareMetal) {
  ASSERT_FALSE(reads_alone());
  ASSERT_TRUE(reads_alone());
  const auto hear_of = [&](const SettingValue& value) {
    tell(directory(), View{.self = kSelf,
                           .position = {1, 1},
                           .horizon = Epoch{1},
                           .newest = kThird,
                           .newest_client = kNewestClient,
                           .settings = {value}});
  };
  hear_of({"clock_drift_percent", 10});
  EXPECT_FALSE(reads_alone());
  hear_of({"bare_metal", 1});
  EXPECT_TRUE(reads_alone());
}

TEST_F(ShardLeases, AReadLeaseIsNotTrustedOnceThePrimarysClockHasBeenRestored) {
  ASSERT_FALSE(reads_alone());
  ASSERT_TRUE(reads_alone());
  network_.set_clock_id(ClockId{1});
  EXPECT_FALSE(reads_alone());
  client_clock_ = ClockId{3};
  EXPECT_FALSE(reads_alone());
  network_.set_clock_id(kSteadyClock);
  EXPECT_TRUE(reads_alone());
}

}  // namespace
}  // namespace pagepool
