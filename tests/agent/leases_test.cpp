#include "tests/agent/agent_story.h"

namespace pagepool {
namespace {

using GuestLease = AgentStory;

TEST_F(GuestLease, AnAccessNamesTheEndOfItsGuestsLeaseAndNotTheMachines) {
  const Instant asked = shard_clock();
  const LinkId guest = join(7);
  pass(3s);
  tell(guest, read(1));
  const auto access = network.take_one<Access>(link(kA));
  EXPECT_LE(access.lease_end, asked + settings.host_lease);
  EXPECT_GT(access.lease_end, asked + settings.host_lease - 200ms);
}

TEST_F(GuestLease, TimeThatTheAgentsClockMissedStillCounts) {
  const Instant asked = shard_clock();
  const LinkId guest = join(7);
  shards_ahead += 3s;
  pass(1500ms);
  tell(guest, read(1));
  EXPECT_LE(network.take_one<Access>(link(kA)).lease_end, asked + settings.host_lease);
  pass(1s);
  EXPECT_FALSE(renew(guest));
}

/// Every shard gives way to a new one. The leader or an old shard vouches for the machine's lease.
class GuestsAtNewShards : public AgentStory {
 protected:
  static constexpr ShardId kNew{9};

  GuestsAtNewShards() { tell(directory(), Presence{.stamp = leaders_clock()}); }

  [[nodiscard]] Instant leaders_clock() const { return shard_clock() - 70h; }
  void replace_shards() {
    const Members members{true, {{kNew, address_of(kNew)}}};
    tell(directory(), members);
    tell(link(kNew), ClientWelcome{Standing::kNew, settings.host_lease, shard_clock() + 5h});
    answer_enrolment(members);
  }
  void answer_enrolment(const Members& members) {
    tell(directory(), Enrolled{.client = ClientId{1},
                               .at = {.position = agent.stats().seen.position},
                               .stamp = leaders_clock()});
    tell(directory(), members);
  }
  /// The old shards fall silent, and are evicted only `wait` after the new one's welcome.
  void replace_shards_after(Duration wait) {
    tell(directory(), Members{false, {{kNew, address_of(kNew)}}});
    tell(link(kNew), ClientWelcome{Standing::kNew, settings.host_lease, shard_clock() + 5h});
    for (const Instant end = now + wait; now < end; now += 100ms)
      tell(directory(), Presence{.stamp = leaders_clock()});
    const Members members{true, {{kNew, address_of(kNew)}}};
    tell(directory(), members);
    answer_enrolment(members);
  }
  void replace_shards_in_turn() {
    tell(directory(), Members{false, {{kNew, address_of(kNew)}}});
    tell(link(kNew), ClientWelcome{Standing::kNew, settings.host_lease, shard_clock() + 5h});
    answer_renewals();
    tell(directory(), Members{true, {{kNew, address_of(kNew)}}});
  }
  void answer_new_shards_renewals() {
    for (const auto& asked : network.take<Renew>(link(kNew)))
      tell(link(kNew), Renewed{asked.message.sent, shard_clock() + 5h});
  }
  bool is_renewed(LinkId guest, const std::vector<Voucher>& vouchers = {}) {
    tell(guest, Renew{.lease_end = now + settings.host_lease, .vouchers = vouchers});
    for (int step = 0; step < 10; ++step, pass(50ms)) answer_new_shards_renewals();
    return !network.take<Renewed>(guest).empty();
  }
};

TEST_F(GuestsAtNewShards, KeepTheirLeases) {
  const LinkId guest = join(7);
  replace_shards();
  EXPECT_TRUE(is_renewed(guest));
}

TEST_F(GuestsAtNewShards, ButNotOneThatRanOutWhileTheMachinesClockStoodStill) {
  const LinkId guest = join(7);
  shards_ahead += 3s;
  tell(directory(), Presence{.stamp = leaders_clock()});
  now += 1s;
  agent.on_turn(now);
  answer_renewals();
  answer_renewals();
  shards_ahead += 2s;
  replace_shards();
  ASSERT_EQ(network.noted("host_vouched_for_by_leader"), 1);
  EXPECT_FALSE(is_renewed(guest));
}

TEST_F(GuestsAtNewShards, KeepThemThoughTheLeaderVouchesLongAfterTheWelcome) {
  const LinkId guest = join(7);
  replace_shards_after(settings.host_lease * 3 / 5);
  ASSERT_EQ(network.noted("host_vouched_for_by_leader"), 1);
  EXPECT_TRUE(is_renewed(guest));
}

TEST_F(GuestsAtNewShards, KeepThemIfTheOldOnesGoJustAfterVouching) {
  const LinkId guest = join(7);
  replace_shards_in_turn();
  EXPECT_TRUE(is_renewed(guest));
}

TEST_F(GuestsAtNewShards, ButNotOneThatHadRunOutAtTheOldOnes) {
  const LinkId guest = join(7);
  shards_ahead += 3s;
  pass(1s);
  shards_ahead += 2s;
  replace_shards_in_turn();
  ASSERT_EQ(network.noted("host_link_vouched_for"), 1);
  EXPECT_FALSE(is_renewed(guest));
}

TEST_F(GuestsAtNewShards, KeepThemOnANewLinkThoughTheirVouchersAreOfTheOldOnes) {
  const std::vector<Voucher> vouchers = renew(join(7)).value_or(Renewed{}).vouchers;
  const LinkId again = greet(7);
  replace_shards();
  answer_new_shards_renewals();
  EXPECT_TRUE(is_renewed(again, vouchers));
}

TEST_F(GuestsAtNewShards, ButANewLinkRevivesNone) {
  const std::vector<Voucher> vouchers = renew(join(7)).value_or(Renewed{}).vouchers;
  shards_ahead += 3s;
  pass(1s);
  shards_ahead += 2s;
  const LinkId again = greet(7);
  replace_shards_in_turn();
  answer_new_shards_renewals();
  EXPECT_FALSE(is_renewed(again, vouchers));
}

TEST_F(GuestLease, ASilentGuestIsDroppedAndItsNeighbourIsNot) {
  const LinkId silent = join(7);
  const LinkId neighbour = join(8);
  for (int second = 0; second < 7; ++second) {
    pass(1s);
    ASSERT_TRUE(renew(neighbour));
  }
  EXPECT_FALSE(network.is_open(silent));
}

TEST_F(GuestLease, VouchersCarryALeaseToANewLinkOnlyWhileItRuns) {
  const std::vector<Voucher> vouchers = renew(join(7)).value_or(Renewed{}).vouchers;
  EXPECT_FALSE(renew(greet(7)));
  EXPECT_TRUE(renew(greet(7), {.vouchers = vouchers}));
  pass(settings.host_lease);
  const LinkId late = greet(7);
  EXPECT_FALSE(renew(late, {.vouchers = vouchers}));
  tell(late, read(1));
  EXPECT_TRUE(network.take<Access>(link(kA)).empty());
}

/// The machine is cut off with kC, on whose word the guest goes on renewing.
class GuestBehindACut : public AgentStory {
 protected:
  void SetUp() override {
    for (const ShardId shard : {kA, kB}) {
      const LinkId broken = link(shard);
      network.close(broken);
      agent.on_close(broken, CloseReason::kBroken, now);
    }
    for (const Instant end = now + 2 * settings.host_lease; now < end; pass(1s)) last = renew(guest).value();
  }

  void welcome_again(const std::vector<ShardId>& members) {
    for (const ShardId shard : {kA, kB}) {
      while (link(shard) == kNoLink) pass(50ms);
      ClientWelcome welcome{Standing::kNew, settings.host_lease, shard_clock(), {}, members};
      if (!members.empty()) welcome.newest = kC;
      tell(link(shard), welcome);
    }
  }

  LinkId guest = join(7);
  Renewed last;
};

TEST_F(GuestBehindACut, GetsNoVoucherOfAShardThatIsOutOfReach) {
  ASSERT_EQ(last.vouchers.size(), 1);
  EXPECT_EQ(last.vouchers[0].shard, kC);
}

TEST_F(GuestBehindACut, LosesItsLeaseIfThatShardWasEvicted) {
  welcome_again({kA, kB});
  pass(100ms);
  welcome_again({});
  pass(100ms);
  EXPECT_FALSE(renew(guest));
  EXPECT_TRUE(renew(greet(8), {.anew = true}));
}

TEST_F(GuestBehindACut, KeepsItOtherwise) {
  welcome_again({kA, kB, kC});
  for (int round = 0; round < 3; ++round) last = renew(guest).value();
  EXPECT_EQ(last.vouchers.size(), 3);
}

TEST_F(GuestLease, AGuestIsWelcomedAnewWhenThePoolsLeaseChanges) {
  const LinkId guest = join(7);
  const std::vector<Voucher> vouchers = renew(guest).value_or(Renewed{}).vouchers;
  tell(directory(), Members{.settings = {{"read_lease", 0}}});
  pass(settings.heartbeat);
  EXPECT_TRUE(network.is_open(guest));
  tell(directory(), Members{.settings = {{"host_lease", Duration(2s).count()}}});
  pass(settings.heartbeat);
  EXPECT_FALSE(network.is_open(guest));
  const LinkId again = greet(7);
  EXPECT_EQ(network.take_one<ClientWelcome>(again).lease, 2s);
  ASSERT_TRUE(renew(again, {.vouchers = vouchers}));
  tell(again, read(1));
  EXPECT_LE(network.take_one<Access>(link(kA)).lease_end, shard_clock() + 2s);
  EXPECT_EQ(agent.state().value_or(agent::SavedState{}).members.settings.size(), 1);
}

TEST_F(GuestLease, ManyGuestsCostTheShardsNoMoreRenewalsThanOne) {
  std::vector<LinkId> guests;
  for (uint64_t id = 10; id < 74; ++id) guests.push_back(join(id));
  for (const LinkId guest : guests) tell(guest, Renew{.lease_end = now + settings.host_lease});
  now += 400ms;
  agent.on_turn(now);
  for (const ShardId shard : {kA, kB, kC}) {
    tell(link(shard), Renewed{network.take_one<Renew>(link(shard)).sent, shard_clock()});
  }
  for (const LinkId guest : guests) EXPECT_EQ(network.take<Renewed>(guest).size(), 1);
}

TEST_F(GuestLease, ANewLeaseWaitsForAShardThatWasAskedAboutTheGuest) {
  const LinkId guest = greet(7);
  now += 1s;
  agent.on_turn(now);
  const Renew earlier = network.take_one<Renew>(link(kA));
  tell(guest, Renew{.lease_end = now + settings.host_lease, .anew = true});
  EXPECT_EQ(network.take_one<GuestConfirmations>(link(kA)).guests.at(0).client, ClientId{7});
  tell(link(kA), Renewed{earlier.sent, shard_clock()});
  EXPECT_TRUE(network.take<Renewed>(guest).empty());
  tell(link(kA), GuestRetired{ClientId{7}});
  EXPECT_FALSE(network.is_open(guest));
}

TEST_F(GuestLease, AShorterLengthFromAShardCountsWithNoWordFromTheDirectory) {
  const LinkId guest = join(7);
  now += 1s;
  agent.on_turn(now);
  tell(link(kA),
       Renewed{.sent = network.take_one<Renew>(link(kA)).sent, .stamp = shard_clock(), .lease = 2s});
  pass(settings.heartbeat);
  EXPECT_FALSE(network.is_open(guest));
  EXPECT_EQ(network.take_one<ClientWelcome>(greet(7)).lease, 2s);
}

TEST_F(GuestLease, AShortLeaseAfterALongOneHasNotEndedWhenItIsGranted) {
  const auto set_length = [&](Duration length) {
    tell(directory(), Members{.settings = {{"host_lease", static_cast<uint64_t>(length.count())}}});
  };
  set_length(10min);
  now += 1s;
  agent.on_turn(now);
  for (const ShardId shard : {kA, kB, kC}) {
    const Instant sent = network.take_one<Renew>(link(shard)).sent;
    tell(link(shard), Renewed{.sent = sent, .stamp = shard_clock(), .lease = 10min});
  }
  const LinkId guest = greet(7);
  ASSERT_EQ(network.take_one<ClientWelcome>(guest).lease, 10min);
  pass(90s);
  set_length(5s);
  answer_renewals();
  pass(settings.heartbeat);
  const std::vector<Voucher> vouchers = renew(greet(7), {.anew = true}).value_or(Renewed{}).vouchers;
  ASSERT_FALSE(vouchers.empty());
  for (const Voucher& voucher : vouchers) EXPECT_GT(voucher.lease_end, shard_clock() + 4s);
}

}  // namespace
}  // namespace pagepool
