#include "protocol/packed_layout.h"
#include "tests/agent/agent_story.h"

namespace pagepool {
namespace {

class Relaying : public AgentStory {
 protected:
  /// It verifies, so it never rides with a like read, and each one here is an attempt of its own.
  [[nodiscard]] Access lone_read(uint64_t tag) const {
    Access access = read(tag);
    access.verify = true;
    return access;
  }
};

/// The machine may have one attempt at A, and the first guest has it.
class Sharing : public Relaying {
 protected:
  void SetUp() override {
    first = join(7);
    second = join(8);
    tell(first, lone_read(1));
    answer(network.take_one<Access>(link(kA)));
    EXPECT_EQ(network.take_one<Answer>(first).allowance, kNoLimit);
    tell(first, lone_read(2));
    under_way = network.take_one<Access>(link(kA));
  }

  void answer(const Access& access) {
    tell(link(kA), Answer{.tag = access.tag, .allowance = Allowance{kPartsOfAttempt}});
  }

  [[nodiscard]] Access read_of_another_page(uint64_t tag) const {
    Access access = lone_read(tag);
    ++access.key;
    return access;
  }

  LinkId first{};
  LinkId second{};
  Access under_way;
};

TEST_F(Relaying, TwoGuestsWithOneTagEachGetTheirOwnAnswer) {
  const LinkId first = join(7);
  const LinkId second = join(8);
  Access forged = lone_read(1);
  forged.guest = ClientId{7};
  forged.guest_nonce = 70;
  tell(first, lone_read(1));
  tell(second, forged);
  const auto sent = network.take<Access>(link(kA));
  ASSERT_EQ(sent.size(), 2);
  EXPECT_EQ(sent[1].message.guest, ClientId{8});
  EXPECT_EQ(sent[1].message.guest_nonce, 80);
  tell(link(kA), Answer{sent[1].message.tag, Verdict::kCorrupt});
  EXPECT_TRUE(network.take<Answer>(first).empty());
  EXPECT_EQ(network.take_one<Answer>(second).tag, 1);
}

TEST_F(Relaying, AMalformedAccessCostsOnlyItsGuestsLink) {
  const LinkId guest = join(7);
  Access write = lone_read(1);
  write.operation = Operation::write;
  tell(guest, write);
  EXPECT_FALSE(network.is_open(guest));
  EXPECT_TRUE(network.take<Access>(link(kA)).empty());
}

TEST_F(Relaying, AnAttemptWhoseLinkBreaksIsCalledUnansweredAndIsNotSentAgain) {
  const LinkId guest = join(7);
  tell(guest, lone_read(1));
  agent.on_close(link(kA), CloseReason::kBroken, now);
  agent.on_turn(now);
  EXPECT_EQ(network.take_one<Bounced>(guest).cause, Bounced::Cause::kUnanswered);
  EXPECT_TRUE(network.take<Access>(link(kB)).empty());
}

TEST_F(Relaying, AGuestWhoseRefusalStoodIsToldWhenToTryAgain) {
  const LinkId guest = join(7);
  const LinkId bystander = join(8);
  const auto refuse = [&](uint64_t tag) {
    tell(guest, lone_read(tag));
    tell(link(kA),
         Answer{.tag = network.take_one<Access>(link(kA)).tag, .verdict = Verdict::kBusy, .stands = true});
    EXPECT_TRUE(network.take_one<Answer>(guest).stands);
    EXPECT_TRUE(network.take<TryAgain>(guest).empty());
  };
  refuse(1);
  tell(link(kA), TryAgain{});
  EXPECT_EQ(network.take<TryAgain>(guest).size(), 1);
  refuse(2);
  agent.on_close(link(kA), CloseReason::kBroken, now);
  agent.on_turn(now);
  EXPECT_EQ(network.take<TryAgain>(guest).size(), 1);
  EXPECT_TRUE(network.take<TryAgain>(bystander).empty());
}

TEST_F(Relaying, OneGuestsRedirectionServesAll) {
  const LinkId first = join(7);
  const LinkId second = join(8);
  tell(first, lone_read(1));
  tell(link(kA), Mapping{keys_of(region), {Epoch{11}, kC, kB}});
  tell(link(kA), Answer{network.take_one<Access>(link(kA)).tag, Verdict::kNotHere});
  EXPECT_EQ(network.take_one<Bounced>(first).cause, Bounced::Cause::kRedirected);
  tell(second, lone_read(1));
  EXPECT_EQ(network.take_one<Access>(link(kC)).epoch, Epoch{11});
}

TEST_F(Relaying, AFloodIsRefusedAndItsNeighbourIsServed) {
  const LinkId flooder = join(7);
  const LinkId neighbour = join(8);
  for (uint64_t tag = 1; tag <= 10'000; ++tag) tell(flooder, lone_read(tag));
  EXPECT_EQ(network.take<Access>(link(kA)).size(), 2 * kMostGuestAttempts);
  tell(neighbour, lone_read(1));
  EXPECT_EQ(network.take_one<Access>(link(kA)).guest, ClientId{8});
}

TEST_F(Relaying, OneGuestsTimeoutsDoNotHoldBackAnother) {
  const LinkId unlucky = join(7);
  const LinkId neighbour = join(8);
  for (uint64_t tag = 1; tag <= 8; ++tag) {
    tell(unlucky, lone_read(tag));
    pass(150ms);
  }
  tell(unlucky, lone_read(9));
  std::ignore = network.take<Access>(link(kA));
  tell(neighbour, lone_read(1));
  tell(neighbour, lone_read(2));
  EXPECT_EQ(network.take<Access>(link(kA)).size(), 2);
}

TEST_F(Sharing, GuestsTakeTurnsHoweverManyAttemptsTheyHave) {
  for (uint64_t tag = 3; tag < 100; ++tag) tell(first, lone_read(tag));
  for (uint64_t tag = 1; tag < 3; ++tag) tell(second, lone_read(tag));
  for (const uint64_t guest : {7, 8, 7, 8, 7, 7}) {
    answer(under_way);
    under_way = network.take_one<Access>(link(kA));
    EXPECT_EQ(under_way.guest, ClientId{guest});
  }
}

TEST_F(Sharing, AnAttemptThatGetsNoTurnInHalfItsTimeIsNeverSent) {
  tell(second, lone_read(1));
  pass(50ms);
  EXPECT_EQ(network.take_one<Bounced>(second).cause, Bounced::Cause::kNoRoom);
  answer(under_way);
  EXPECT_TRUE(network.take<Access>(link(kA)).empty());
}

TEST_F(Sharing, AnAttemptThatIsRepeatedAfterItsTimeInLineKeepsItsTurn) {
  tell(second, lone_read(1));
  agent.on_turn(now += 20ms);
  tell(second, read_of_another_page(2));
  agent.on_turn(now += 30ms);
  ASSERT_EQ(network.take_one<Bounced>(second).tag, 1);
  tell(second, lone_read(3));
  answer(under_way);
  EXPECT_EQ(network.take_one<Access>(link(kA)).key, lone_read(3).key);
}

TEST_F(Sharing, AnUnansweredAttemptThatIsRepeatedAsItsCallEndsGoesFirst) {
  agent.on_turn(now += 90ms);
  tell(first, read_of_another_page(3));
  agent.on_turn(now += 10ms);
  tell(first, lone_read(4));
  answer(under_way);
  EXPECT_EQ(network.take_one<Access>(link(kA)).key, lone_read(4).key);
}

TEST_F(Sharing, ARefusedAttemptHasSpentItsTurn) {
  for (uint64_t tag = 1; tag < 3; ++tag) tell(second, read_of_another_page(tag));
  tell(link(kA),
       Answer{
           .tag = under_way.tag, .verdict = Verdict::kUnavailable, .allowance = Allowance{kPartsOfAttempt}});
  under_way = network.take_one<Access>(link(kA));
  tell(first, lone_read(3));
  answer(under_way);
  EXPECT_EQ(network.take_one<Access>(link(kA)).guest, ClientId{8});
}

TEST_F(Sharing, AnAttemptThatTheShardHasPutAsideHasSpentItsTurn) {
  tell(first, lone_read(3));
  tell(link(kA), Answer{.tag = under_way.tag, .allowance = Allowance{2 * kPartsOfAttempt}});
  const Access put_aside = network.take_one<Access>(link(kA));
  agent.on_turn(now += 90ms);
  for (uint64_t tag = 1; tag < 3; ++tag) tell(second, read_of_another_page(tag));
  answer(network.take_one<Access>(link(kA)));
  agent.on_turn(now += 10ms);
  tell(first, lone_read(4));
  answer(put_aside);
  EXPECT_EQ(network.take_one<Access>(link(kA)).guest, ClientId{8});
}

TEST_F(Sharing, AnAttemptInLineKeepsTheEpochThatItCameUnder) {
  tell(second, lone_read(1));
  tell(link(kA), Mapping{keys_of(region), {Epoch{11}, kA, kC}});
  answer(under_way);
  EXPECT_EQ(network.take_one<Access>(link(kA)).epoch, Epoch{10});
}

TEST_F(Sharing, AnAttemptInLineEndsWithItsGuestsLink) {
  tell(second, lone_read(1));
  std::ignore = greet(8);
  answer(under_way);
  EXPECT_TRUE(network.take<Access>(link(kA)).empty());
}

TEST_F(Sharing, AnAttemptInLineIsNotInDoubtWhenTheShardsLinkBreaks) {
  tell(second, lone_read(1));
  agent.on_close(link(kA), CloseReason::kBroken, now);
  agent.on_turn(now);
  EXPECT_EQ(network.take_one<Bounced>(first).cause, Bounced::Cause::kUnanswered);
  EXPECT_EQ(network.take_one<Bounced>(second).cause, Bounced::Cause::kRedirected);
}

TEST_F(Relaying, ConfirmationsGoToTheShardsThatHaveTheRecords) {
  std::vector<LinkId> guests;
  for (uint64_t id = 10; id < 26; ++id) guests.push_back(join(id));
  const auto guests_told = [&](ShardId shard) {
    size_t count = 0;
    for (const auto& news : network.take<GuestConfirmations>(link(shard)))
      count += news.message.guests.size();
    return count;
  };
  // Each guest's first lease had each shard asked about it once, and each renewal repeats one guest.
  for (const ShardId shard : {kA, kB, kC}) EXPECT_LE(guests_told(shard), guests.size() + 1);
  const std::array<std::byte, kPageSize> page{};
  Access write = lone_read(1);
  write.operation = Operation::write;
  write.sequence = 1;
  for (const LinkId guest : guests) {
    tell(guest, write, page);
    tell(guest, Renew{.confirmation = {.floor = 2}, .lease_end = now + settings.host_lease});
  }
  pass(1s);
  EXPECT_GE(guests_told(kA), guests.size());
  EXPECT_GE(guests_told(kB), guests.size());
  EXPECT_LE(guests_told(kC), 2);
  pass(1s);
  EXPECT_EQ(guests_told(kA), 1);
}

TEST_F(Relaying, AGuestLearnsTheLeadersTimeAndItsPresenceKeepsItsAge) {
  const LinkId guest = accept();
  tell(guest, Enrol{"guest", raw(guest)});
  tell(directory(), network.take_one<Carried>(directory()), framed(network.pool(), Enrolled{ClientId{7}}));
  const Presence old{.stamp = now + 1h};
  tell(directory(), Presence{.stamp = now + 2h});
  tell(guest, old);
  EXPECT_EQ(network.take_one<Presence>(guest).stamp, now + 2h);
  pass(settings.host_lease / 5);
  const auto present = network.take_one<GuestsPresent>(directory()).guests;
  ASSERT_EQ(present.size(), 1);
  EXPECT_EQ(present[0].stamp, old.stamp);
}

TEST_F(Relaying, PresencesAreAnsweredAtOnceAndGoToTheDirectoryTogether) {
  const std::array guests{accept(), accept()};
  for (const LinkId guest : guests) {
    tell(guest, Enrol{"guest", raw(guest)});
    tell(directory(), network.take_one<Carried>(directory()), framed(network.pool(), Enrolled{ClientId{7}}));
  }
  for (const LinkId guest : guests) {
    tell(guest, Presence{});
    EXPECT_EQ(network.take<Presence>(guest).size(), 1);
    pass(400ms);
  }
  EXPECT_TRUE(network.take<GuestsPresent>(directory()).empty());
  pass(200ms);
  EXPECT_EQ(network.take_one<GuestsPresent>(directory()).guests.size(), 2);
  EXPECT_TRUE(network.take<Carried>(directory()).empty());
}

TEST_F(Relaying, ALapsedGuestIsInTheListToo) {
  const LinkId guest = accept();
  tell(guest, Enrol{"guest", raw(guest)});
  tell(directory(), network.take_one<Carried>(directory()), framed(network.pool(), Enrolled{ClientId{7}}));
  tell(guest, Presence{true});
  pass(settings.host_lease / 5);
  EXPECT_TRUE(network.take_one<GuestsPresent>(directory()).guests.at(0).expired);
  EXPECT_TRUE(network.take<Carried>(directory()).empty());
}

TEST_F(Relaying, PresencesGoInOneListAndEachJobsWaitsInOneSum) {
  const std::array<std::pair<const char*, Presence>, 5> said{{{"17", {false, {1}}},
                                                              {"17", {.waits = {2, 3}, .stamp = now + 1h}},
                                                              {"18", {false, {4}}},
                                                              {"17", {.stamp = now + 2h}},
                                                              {"17", {true}}}};
  std::vector<LinkId> guests;
  for (const auto& [job, presence] : said) {
    const LinkId guest = guests.emplace_back(accept());
    tell(guest, Enrol{.name = "task", .nonce = raw(guest), .job = job});
    tell(directory(), network.take_one<Carried>(directory()), framed(network.pool(), Enrolled{ClientId{7}}));
    tell(guest, presence);
  }
  pass(settings.host_lease / 5);
  EXPECT_EQ(
      codec::encode(network.take_one<GuestsPresent>(directory())),
      codec::encode(GuestsPresent{{{2, said[1].second.stamp}, {4, said[3].second.stamp}, {5, {}, true}}}));
  const auto carried = network.take<Carried>(directory());
  ASSERT_EQ(carried.size(), 2);
  EXPECT_EQ(carried[0].payload, framed(network.pool(), Presence{false, {3, 3}}));
  EXPECT_EQ(carried[1].payload, framed(network.pool(), said[2].second));

  // Nothing answers a list, and yet only a flood ends a guest's link.
  for (int round = 0; round < 200; ++round) {
    tell(guests[3], Presence{});
    pass(settings.host_lease / 5);
  }
  EXPECT_TRUE(network.is_open(guests[3]));
  for (int round = 0; round < 200 && network.is_open(guests[3]); ++round) tell(guests[3], Presence{});
  EXPECT_FALSE(network.is_open(guests[3]));
}

TEST_F(Relaying, AJobsUsageGoesInOneSumHoweverManyGuestsItHas) {
  for (int count = 0; count < 50; ++count) {
    const LinkId guest = accept();
    tell(guest, Enrol{.name = "task", .nonce = raw(guest), .job = "17"});
    tell(directory(), network.take_one<Carried>(directory()), framed(network.pool(), Enrolled{ClientId{7}}));
    tell(guest, Presence{.usage = {1, 2, 3, 4, 6, 5}});
  }
  pass(settings.host_lease / 5);
  const auto carried = network.take<Carried>(directory());
  ASSERT_EQ(carried.size(), 1);
  EXPECT_EQ(carried[0].payload, framed(network.pool(), Presence{.usage = {50, 100, 150, 200, 300, 250}}));
}

TEST_F(Relaying, APackedLayoutIsLearntAndNotPassedOn) {
  const LinkId guest = accept();
  tell(guest, Enrol{"guest", raw(guest)});
  const auto channel = network.take_one<Carried>(directory());
  const Region large{region.id + 1, 30, "large"};
  const PageKey first = keys_of(large).first;
  RegionReply reply{.tag = 1, .regions = {large}, .position = {1, 2}};
  LayoutPacker packer(reply);
  packer.add({first, first + 10}, {Epoch{11}, kA, kB});
  packer.add({first + 10, first + 30}, {Epoch{12}, kC, kA, Condition::kMerging});
  tell(directory(), channel, framed(network.pool(), reply));
  EXPECT_TRUE(network.take_one<RegionReply>(guest).packed_layout.empty());
  const std::vector<LocatedRun> learnt = agent.state().value_or(agent::SavedState{}).regions.at(1).layout;
  ASSERT_EQ(learnt.size(), 2);
  EXPECT_EQ(learnt[1].range, (Range{first + 10, first + 30}));
  EXPECT_EQ(learnt[1].location, (Location{Epoch{12}, kC, kA, Condition::kMerging}));
}

TEST_F(Relaying, AGuestCannotBreakTheLinkToTheDirectory) {
  const LinkId guest = accept();
  tell(guest, Enrol{"guest", 70});
  const auto opened = network.take_one<Carried>(directory());
  tell(directory(), opened, framed(network.pool(), Enrolled{ClientId{7}}));
  EXPECT_EQ(network.take_one<Members>(guest).members.at(0).id, kAgentShard);
  tell(guest, RegionCall{.name = std::string(1'000'000, 'x')});
  EXPECT_FALSE(network.is_open(guest));
  EXPECT_TRUE(network.take<Carried>(directory()).at(0).payload.empty());
}

}  // namespace
}  // namespace pagepool
