// The window for each server, in a client that has no agent.
#include <deque>

#include "tests/client_core/client_story.h"

namespace pagepool {
namespace {

/// A and B are shards of one server, whose port has a queue. C and D have servers of their own.
class DirectWindow : public ClientStory {
 protected:
  static constexpr ShardId kD{4};

  void SetUp() override {
    std::vector members{member(kA), member(kB), member(kC), member(kD)};
    members[2].process = 3;
    members[3].process = 4;
    enrol(members);
    for (const Member& each : members) welcome(each.id, Standing::kNew);
    for (const Member& each : members) answer_renewals(each.id);
    open_region({Epoch{10}, kA, kC});
    const auto slow = attempts_at(kA, 6);
    now += 45ms;
    for (const auto& attempt : slow) answer_late(kA, attempt.message);
  }

  /// Those that are sent, of so many reads of different pages.
  std::vector<Sent<Access>> attempts_at(ShardId shard, uint64_t count) {
    for (; count > 0; --count) submit(reads.emplace_back(Request::read(region, reads.size(), buffer)));
    return network.take<Access>(link(shard));
  }
  void answer_late(ShardId shard, const Access& access) {
    tell(link(shard), Answer{.tag = access.tag, .port_has_queue = true});
  }
  /// For the pages that have yet to be read.
  void move_to(ShardId primary, ShardId backup) {
    tell(link(kA), Mapping{{key(reads.size()), key(1000)}, {Epoch{10 + reads.size()}, primary, backup}});
  }

  std::deque<Request> reads;
};

TEST_F(DirectWindow, HoldsForAllShardsOfTheServerAndWhereItIsOnlyTheBackup) {
  const auto first = attempts_at(kA, 2);
  ASSERT_EQ(first.size(), 2);
  move_to(kB, kD);
  EXPECT_TRUE(attempts_at(kB, 1).empty());
  move_to(kD, kB);
  EXPECT_TRUE(attempts_at(kD, 1).empty());
  move_to(kD, kC);
  EXPECT_EQ(attempts_at(kD, 20).size(), 20);
  now += 10ms;
  answer_late(kA, first[0].message);
  EXPECT_EQ(network.take<Access>(link(kB)).size(), 1);
}

TEST_F(DirectWindow, ThoseThatWaitForTheSameTwoShardsLeaveTogether) {
  const auto first = attempts_at(kA, 3);
  ASSERT_EQ(first.size(), 2);
  move_to(kA, kD);
  EXPECT_TRUE(attempts_at(kA, 1).empty());
  move_to(kA, kC);
  EXPECT_TRUE(attempts_at(kA, 20).empty());
  answer_late(kA, first[0].message);
  const auto train = network.take<Access>(link(kA));
  ASSERT_EQ(train.size(), 8);
  EXPECT_EQ(train[0].message.key, key(8));
  EXPECT_EQ(train[1].message.key, key(10));
}

TEST_F(DirectWindow, AttemptsGiveBackTheirRoomWhenTheirLinkBreaks) {
  move_to(kA, kNoShard);
  ASSERT_EQ(attempts_at(kA, 2).size(), 2);
  move_to(kB, kD);
  EXPECT_TRUE(attempts_at(kB, 1).empty());
  cut(link(kA));
  EXPECT_EQ(network.take<Access>(link(kB)).size(), 1);
}

TEST_F(DirectWindow, NarrowsForASilentServerOnlyUntilThatSaysItHasNoQueue) {
  move_to(kD, kNoShard);
  const auto lost = attempts_at(kD, 8);
  pass(100ms, false);
  EXPECT_LT(attempts_at(kD, 8).size(), 8);
  tell(link(kD), Answer{lost.at(0).message.tag});
  std::ignore = network.take<Access>(link(kD));
  EXPECT_EQ(attempts_at(kD, 20).size(), 20);
}

TEST_F(DirectWindow, ACallThatGetsNoRoomInHalfItsTimeEndsUnsent) {
  ASSERT_EQ(attempts_at(kA, 3).size(), 2);
  pass(50ms, false);
  EXPECT_EQ(outcome(reads.back()), "retry");
  EXPECT_TRUE(quiet(kA));
}

}  // namespace
}  // namespace pagepool
