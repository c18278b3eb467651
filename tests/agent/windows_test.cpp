// An agent's windows, one for each server.
#include "tests/agent/agent_story.h"

namespace pagepool {
namespace {

/// A, B and C are shards of one server, whose port has a queue. D and E have servers of their own.
class NarrowWindow : public AgentStory {
 protected:
  static constexpr ShardId kD{4};
  static constexpr ShardId kE{5};

  void SetUp() override {
    tell(directory(), Members{.members = {{.id = kD, .address = address_of(kD), .process = 4},
                                          {.id = kE, .address = address_of(kE), .process = 5}}});
    for (const ShardId shard : {kD, kE})
      tell(link(shard), ClientWelcome{Standing::kContinued, settings.host_lease, shard_clock()});
    for (const ShardId shard : {kD, kE})
      tell(link(shard), Renewed{network.take_one<Renew>(link(shard)).sent, shard_clock()});
    guest = join(7);
    const auto slow = attempts_at(kA, 6);
    now += 45ms;
    for (const auto& attempt : slow) tell(link(kA), Answer{attempt.message.tag});
    std::ignore = network.take<Answer>(guest);
  }

  /// Those that are sent, of so many reads of different pages.
  auto attempts_at(ShardId shard, uint64_t count) -> decltype(network.take<Access>(kNoLink)) {
    for (uint64_t page = 0; page < count; ++page) {
      Access access = read(++tag);
      access.key += tag;
      tell(guest, access);
    }
    return network.take<Access>(link(shard));
  }

  void move_to(ShardId primary, ShardId backup) {
    tell(link(kA), Mapping{keys_of(region), {Epoch{10 + tag}, primary, backup}});
  }

  LinkId guest{};
  uint64_t tag = 0;
};

TEST_F(NarrowWindow, HoldsForAllShardsOfTheServer) {
  const auto first = attempts_at(kA, 2);
  ASSERT_EQ(first.size(), 2);
  move_to(kC, kD);
  EXPECT_TRUE(attempts_at(kC, 1).empty());
  tell(link(kA), Answer{first[0].message.tag});
  EXPECT_EQ(network.take<Access>(link(kC)).size(), 1);
}

TEST_F(NarrowWindow, HoldsWhereTheServerIsOnlyTheBackupButForNoOtherPage) {
  move_to(kD, kB);
  EXPECT_EQ(attempts_at(kD, 20).size(), 2);
  move_to(kD, kE);
  EXPECT_EQ(attempts_at(kD, 20).size(), 20);
}

TEST_F(NarrowWindow, AServerThatHasStalledNarrowsNoWindowOfItsPartners) {
  move_to(kD, kE);
  now += settings.grace();
  tell(link(kE), TryAgain{});
  ASSERT_EQ(attempts_at(kD, 8).size(), 8);
  agent.on_turn(now += 110ms);
  ASSERT_EQ(network.take<Bounced>(guest).size(), 8);
  move_to(kE, kNoShard);
  EXPECT_EQ(attempts_at(kE, 20).size(), 20);
}

TEST_F(NarrowWindow, ADelayOnTheWayToEveryServerNarrowsNoFurther) {
  move_to(kD, kE);
  const auto sent_in_slow_round = [&] {
    const auto sent = attempts_at(kD, 8);
    now += 45ms;
    for (const auto& attempt : sent) tell(link(kD), Answer{attempt.message.tag});
    return sent.size();
  };
  for (int round = 0; round < 8; ++round) sent_in_slow_round();
  EXPECT_GE(sent_in_slow_round(), 4);
}

TEST_F(NarrowWindow, AttemptsGiveBackTheirRoomWhenTheirLinkBreaks) {
  ASSERT_EQ(attempts_at(kA, 3).size(), 2);
  move_to(kC, kD);
  EXPECT_TRUE(attempts_at(kC, 3).empty());
  agent.on_close(link(kA), CloseReason::kBroken, now);
  EXPECT_EQ(agent.on_turn(now), now);
  agent.on_turn(now);
  EXPECT_EQ(network.take<Access>(link(kC)).size(), 2);
  EXPECT_EQ(network.take<Bounced>(guest).size(), 3);
}

TEST_F(NarrowWindow, AnAttemptThatGetsNoRoomInHalfItsTimeIsNeverSent) {
  ASSERT_EQ(attempts_at(kA, 3).size(), 2);
  agent.on_turn(now += 50ms);
  EXPECT_EQ(network.take_one<Bounced>(guest).cause, Bounced::Cause::kNoRoom);
}

TEST_F(NarrowWindow, TheServerIsAskedAboutAStallOnlyOnceInAHealthRound) {
  now += 1ms;
  answer_renewals();
  for (const ShardId shard : {kA, kC}) {
    move_to(shard, kD);
    ASSERT_EQ(attempts_at(shard, 1).size(), 1);
  }
  for (int look = 0; look < 3; ++look) agent.on_turn(now += stall_of(settings) / 2);
  EXPECT_EQ(network.take<Renew>(link(kA)).size() + network.take<Renew>(link(kC)).size(), 1);
}

}  // namespace
}  // namespace pagepool
