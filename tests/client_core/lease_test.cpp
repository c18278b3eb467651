#include "tests/client_core/client_story.h"

namespace pagepool {
namespace {

class Leases : public ClientStory {
 protected:
  std::string read_outcome() {
    submit(read);
    return outcome(read);
  }

  Request read = Request::read(region, 5, buffer);
};

TEST_F(Leases, TheTermCountsFromTheSendingLessTheDrift) {
  enrol({member(kA)});
  welcome(kA, Standing::kNew);
  const Instant sent = now;
  now += 1s;
  tell(link(kA), Renewed{sent, sent + kShardsAhead});
  EXPECT_EQ(client.lease().end(), sent + 4500ms);
}

TEST_F(Leases, ALeaseIsAskedForOnTheShardsClockAndEachAccessNamesIt) {
  join();
  const Instant stamp = now + kShardsAhead;
  now += 1s;
  submit(read);
  EXPECT_EQ(access_at(kA).lease_end, stamp + settings.host_lease);
  EXPECT_EQ(network.take_one<Renew>(link(kA)).lease_end, stamp + 900ms + settings.host_lease);
}

TEST_F(Leases, AShortLeaseCountsAsShortAndIsRenewedAtOnce) {
  enrol({member(kA)});
  welcome(kA, Standing::kNew);
  const Renew first = network.take_one<Renew>(link(kA));
  tell(link(kA), Renewed{first.sent, first.lease_end - 1s});
  EXPECT_EQ(client.lease().end(), first.sent + 900ms);
  EXPECT_EQ(network.take_one<Renew>(link(kA)).lease_end, first.lease_end + 4s);
}

TEST_F(Leases, ThePoolsDriftOverrulesTheFiles) {
  enrol({member(kA)});
  tell(directory(), Members{.settings = {{"clock_drift_percent", 40}}});
  welcome(kA, Standing::kNew);
  const Instant sent = now;
  tell(link(kA), Renewed{sent, sent + kShardsAhead});
  EXPECT_EQ(client.lease().end(), sent + 3s);
}

TEST_F(Leases, ANewLengthCountsFromTheNextRenewal) {
  enrol({member(kA)});
  welcome(kA, Standing::kNew);
  const auto answer_with = [&](Duration length) {
    const Renew asked = network.take_one<Renew>(link(kA));
    tell(link(kA), Renewed{.sent = asked.sent, .stamp = now + kShardsAhead, .lease = length});
    return asked.lease_end - (now + kShardsAhead);
  };
  EXPECT_EQ(answer_with(60s), 5s);
  EXPECT_EQ(client.lease().end(), now + 4500ms);
  EXPECT_EQ(answer_with(1s), 60s);
  EXPECT_EQ(client.lease().end(), now + 54s);
  pass(200ms, false);
  const Duration asked = answer_with(1s);
  EXPECT_LE(asked, 1s);
  EXPECT_GT(asked, 750ms);
}

TEST_F(Leases, AnAccessNamesTheClockThatTheClientHasNow) {
  join();
  network.set_clock_id(ClockId{9});
  submit(read);
  EXPECT_EQ(access_at(kA).clock, ClockId{9});
}

TEST_F(Leases, AnIdleClientKeepsItsLeaseWithoutTheDirectory) {
  join();
  cut(directory());
  pass(1min);
  EXPECT_TRUE(client.lease().held());
  EXPECT_EQ(network.noted("host_link_timed_out"), 0);
}

TEST_F(Leases, APausedClientIsRefusedUntilItRenews) {
  join();
  submit(read);
  const Access access = access_at(kA);
  now += settings.host_lease;
  answer(kA, access, Verdict::kDone);
  EXPECT_EQ(outcome(read), "lease_expired");
  pass(10s);
  EXPECT_EQ(link(kA), kNoLink);
  EXPECT_EQ(read_outcome(), "lease_expired");

  cut(directory());
  renew();
  welcome(kA, Standing::kNew);
  EXPECT_EQ(read_outcome(), "lease_expired");
  answer_renewals(kA);
  pass(settings.heartbeat);
  ASSERT_EQ(results.size(), 1);
  EXPECT_EQ(results[0].status, Status::ok);
  EXPECT_EQ(read_outcome(), "unfinished");
  EXPECT_EQ(access_at(kA).key, key(5));
}

TEST_F(Leases, ALapsedLinkCarriesNothingUntilAnotherShardVouches) {
  join();
  cut(link(kA));
  network.take_one<ClientHello>(link(kA));
  welcome(kA, Standing::kNew);
  submit(read);
  EXPECT_THAT(network.link(link(kA)).frames, testing::IsEmpty());
  answer(kB, access_at(kB), Verdict::kNotHere);
  answer_renewals(kC);
  EXPECT_EQ(access_at(kA).key, key(5));
}

TEST_F(Leases, ARenewalFromBeforeTheWelcomeDoesNotVouch) {
  join();
  cut(link(kA));
  pass(1s, false);
  welcome(kA, Standing::kNew);
  answer_renewals(kB);
  EXPECT_EQ(network.noted("host_link_vouched_for"), 0);
  answer_renewals(kB);
  EXPECT_EQ(network.noted("host_link_vouched_for"), 1);
}

TEST_F(Leases, AClientWhoseClockStoodStillCannotVouchForItself) {
  join();
  for (const ShardId shard : {kA, kB, kC}) cut(link(shard));
  for (const ShardId shard : {kA, kB}) welcome(shard, Standing::kNew);
  submit(read);
  pass(100ms);
  EXPECT_EQ(outcome(read), "unavailable");
  EXPECT_TRUE(quiet(kA) && quiet(kB));
  welcome(kC, Standing::kNew);
  EXPECT_EQ(read_outcome(), "lease_expired");
}

TEST_F(Leases, ALeaseEndsWithTheEvictionOfTheLastShardThatHadIt) {
  join();
  for (const ShardId shard : {kA, kB, kC}) cut(link(shard));
  for (const ShardId shard : {kA, kB}) welcome(shard, Standing::kNew);
  EXPECT_TRUE(client.lease().held());
  tell(directory(), Members{.members = {{.id = kC, .evicted = true}}});
  EXPECT_EQ(read_outcome(), "lease_expired");
}

TEST_F(Leases, AShardThatOthersKnowToBeEvictedCannotVouch) {
  join();
  for (const ShardId shard : {kA, kB}) cut(link(shard));
  EXPECT_TRUE(network.take_one<ClientHello>(link(kA)).has_lease);
  for (const ShardId shard : {kA, kB}) {
    tell(link(shard),
         ClientWelcome{Standing::kNew, settings.host_lease, now + kShardsAhead, {}, {kA, kB}, kC});
    answer_renewals(kC);
  }
  EXPECT_EQ(read_outcome(), "lease_expired");
}

TEST_F(Leases, OneThatIsNewerThanTheyKnowOfCan) {
  join();
  cut(link(kA));
  tell(link(kA), ClientWelcome{Standing::kNew, settings.host_lease, now + kShardsAhead, {}, {kA, kB}, kB});
  answer_renewals(kC);
  EXPECT_EQ(network.noted("host_link_vouched_for"), 1);
}

/// The only shard that knew of the lease gives way to a new one.
class NewShards : public Leases {
 protected:
  static constexpr Instant kJoined{500s};  // On the leader's clock.

  void SetUp() override {
    turn();
    hear_leader(1, kJoined, kA);
    welcome(kA, Standing::kNew);
    answer_renewals(kA);
  }
  void hear_leader(uint64_t term, Instant stamp, ShardId only) {
    network.take_one<Enrol>(directory());
    tell(directory(), Enrolled{.client = kSelf, .at = {.position = {term, 1}}, .stamp = stamp});
    tell(directory(), Members{true, {member(only)}});
  }
  void replace_shard() {
    tell(directory(), Members{.members = {{.id = kA, .evicted = true}, member(kB)}, .position = {1, 9}});
    welcome(kB, Standing::kNew);
    EXPECT_THAT(network.take<Renew>(link(kB)), testing::IsEmpty());
  }
};

TEST_F(NewShards, TheLeaderVouches) {
  replace_shard();
  hear_leader(1, kJoined + 2s, kB);
  answer_renewals(kB);
  pass(2 * settings.host_lease);
  EXPECT_TRUE(client.lease().held());
}

TEST_F(NewShards, UnlessTheLeaseHasRunOutByItsClock) {
  replace_shard();
  hear_leader(1, kJoined + settings.host_lease, kB);
  EXPECT_FALSE(client.lease().held());
}

TEST_F(NewShards, OrItIsAnotherLeader) {
  replace_shard();
  hear_leader(2, kJoined + 2s, kB);
  EXPECT_FALSE(client.lease().held());
}

TEST_F(NewShards, OrAShardHasSeenTheLeaseRunOut) {
  cut(link(kA));
  welcome(kA, Standing::kNew);
  EXPECT_FALSE(client.lease().held());
}

TEST_F(NewShards, TheClientTellsTheLeaderThatItHasDroppedTheOldOne) {
  tell(directory(), Members{.members = {{.id = kA, .evicted = true}}, .position = {1, 9}});
  EXPECT_EQ(link(kA), kNoLink);
  pass(1s, false);
  EXPECT_EQ(network.take_one<Presence>(directory()).followed, 9);
}

TEST_F(Leases, InAnEmptyPoolTheLeaseBeginsWithTheFirstServer) {
  renew();
  enrol({});
  ASSERT_EQ(results.size(), 1);
  EXPECT_EQ(results[0].status, Status::ok);
  pass(1min);
  tell(directory(), Members{.members = {member(kA)}});
  welcome(kA, Standing::kNew);
  answer_renewals(kA);
  EXPECT_TRUE(client.lease().held());
}

TEST_F(Leases, ARenewalThatNoServerAnswersFailsAndRevivesNothingLater) {
  join();
  now += settings.host_lease;
  renew();
  pass(10s);
  ASSERT_EQ(results.size(), 1);
  EXPECT_EQ(results[0].status, Status::unavailable);
  EXPECT_EQ(link(kA), kNoLink);
  EXPECT_EQ(read_outcome(), "lease_expired");
}

TEST_F(Leases, ALinkThatLeavesARenewalUnansweredIsRedialledWithAHigherGeneration) {
  join();
  const LinkId first = link(kA);
  const uint64_t generation = network.take_one<ClientHello>(first).generation;
  pass(1s + settings.link_timeout, false);
  EXPECT_FALSE(network.is_open(first));
  EXPECT_GT(network.take_one<ClientHello>(link(kA)).generation, generation);
}

TEST_F(Leases, AGenerationPassesAnyThatWasUsedSinceASnapshot) {
  join();
  const uint64_t generation = network.take_one<ClientHello>(link(kA)).generation;
  wall_clock += 1s;
  pass(1s + settings.link_timeout, false);
  EXPECT_GT(network.take_one<ClientHello>(link(kA)).generation, generation + 1'000'000);
}

TEST_F(Leases, AnInventedRenewalExtendsNothing) {
  join();
  const Instant end = client.lease().end();
  const LinkId first = link(kA);
  tell(first, Renewed{now + 1h});
  EXPECT_FALSE(network.is_open(first));
  EXPECT_EQ(client.lease().end(), end);
}

TEST_F(Leases, RetirementIsForGood) {
  join();
  cut(link(kA));
  welcome(kA, Standing::kRetired);
  EXPECT_EQ(read_outcome(), "fenced");
  renew();
  ASSERT_EQ(results.size(), 1);
  EXPECT_EQ(results[0].status, Status::fenced);
  EXPECT_EQ(directory(), kNoLink);
  EXPECT_EQ(wake, kNever);
}

using KeepAlives = Joined;

TEST_F(KeepAlives, NameATimeThatTheLeadersClockHasSurelyReached) {
  const Instant told = now;
  tell(directory(), Presence{.stamp = told + 1h});
  std::vector<Instant> named;
  for (; named.empty(); pass(1ms, false)) {
    for (const auto& sent : network.take<Presence>(directory())) named.push_back(sent.message.stamp);
  }
  const Duration passed = now - told;
  EXPECT_LT(named[0], told + 1h + passed - settings.drift_over(passed));
  EXPECT_GE(named[0], told + 1h + passed - settings.drift_over(passed) - 3ms);
}

/// The client's clock has stood still, and the directory has closed the link on which it heard nothing.
class AfterAHiddenPause : public Joined {
 protected:
  void SetUp() override {
    Joined::SetUp();
    client.call(RegionVerb::kDrop, region.name, 0, now);
    turn();
    ASSERT_EQ(network.take<RegionCall>(directory()).size(), 1);
    cut(directory());
    while (directory() == kNoLink) pass(1ms, false);
    enrol({member(kA), member(kB), member(kC)});
  }
};

TEST_F(AfterAHiddenPause, ADropIsNotRepeatedIfNoShardRenewsTheLease) {
  EXPECT_TRUE(network.take<RegionCall>(directory()).empty());
  for (const ShardId shard : {kA, kB, kC}) {
    cut(link(shard));
    while (link(shard) == kNoLink) pass(1ms, false);
    welcome(shard, Standing::kNew);
  }
  EXPECT_TRUE(network.take<RegionCall>(directory()).empty());
  ASSERT_EQ(results.size(), 1);
  EXPECT_EQ(results[0].status, Status::unavailable);
}

TEST_F(AfterAHiddenPause, NorIsItOnTheWordOfAShardThatMayBeEvicted) {
  cut(directory());
  while (directory() == kNoLink) pass(1ms, false);
  tell(directory(), Enrolled{kSelf});
  for (int round = 0; round < 3; ++round) answer_renewals(kC);
  tell(directory(), Members{true, {member(kA), member(kB)}});
  EXPECT_TRUE(network.take<RegionCall>(directory()).empty());
}

TEST_F(AfterAHiddenPause, ItIsRepeatedAtOnceIfOneDoes) {
  answer_renewals(kB);
  EXPECT_EQ(network.take<RegionCall>(directory()).size(), 1);
}

}  // namespace
}  // namespace pagepool
