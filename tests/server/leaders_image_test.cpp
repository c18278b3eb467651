// A shard's link outlasts the return of its leader to an image.
#include <gmock/gmock.h>

#include "tests/server/shard_stage.h"

namespace pagepool {
namespace {

class AfterALeadersImage : public ShardStage {
 protected:
  static constexpr Position kSeen{1, 5, kMarkBit + 1};

  void SetUp() override {
    start(pair(kSelf, kSecond, 1));
    ASSERT_TRUE(follows({.position = kSeen}));
  }
  bool follows(View view) {
    view.self = kSelf;
    tell(directory(), view);
    return shard_.stats().seen.position.index == view.position.index;
  }
  uint32_t mark_in_join() { return network_.take<Join>(directory()).back().message.position.mark; }
};

TEST_F(AfterALeadersImage, AViewMustGoOnFromTheShardsMark) {
  EXPECT_TRUE(follows({.position = {1, 7, kMarkBit + 2}, .earlier_marks = {kSeen.mark}}));
  EXPECT_FALSE(follows({.position = {1, 9, kMarkBit + 3}, .earlier_marks = {kSeen.mark}}));
  pass(1s);
  EXPECT_EQ(mark_in_join(), kMarkBit + 2);
}

TEST_F(AfterALeadersImage, ALinkTakesOneCompleteView) {
  EXPECT_FALSE(follows({.complete = true, .position = {1, 7, kMarkBit + 2}}));
}

TEST_F(AfterALeadersImage, TheShardVouchesAtOnceIfItIsAsked) {
  std::ignore = network_.take<Report>(directory());
  ASSERT_TRUE(follows({.position = kSeen, .asks_to_vouch = true}));
  EXPECT_EQ(network_.take_one<Report>(directory()).position.mark, kSeen.mark);
}

TEST_F(AfterALeadersImage, TheMarkOutlivesTheProcess) {
  std::destroy_at(&shard_);
  {
    FramePool frames(blocks_, 1000);
    RetainedCopies retained;
    EXPECT_EQ(recover_memory(frames, retained, {}).standing.longest_lease, kStageSettings.read_lease);
  }
  std::construct_at(&shard_, network_, blocks_,
                    ShardConfig{kStageSettings, {.capacity_pages = 1000}, {{"directory", 1}}, 2});
  pass(0s);
  EXPECT_EQ(mark_in_join(), kSeen.mark);
}

TEST(ClientsKey, IsReplacedEvenIfItsTicketWasTried) {
  const ClientId client{1};
  const Range ids = ids_of(client);
  ClientRoster roster;
  roster.follow(
      {.newest_client = client, .ranges = {.keys = {{ids, {1, 1}}}, .enrolled = pack_ids({&ids, 1})}});
  EXPECT_TRUE(roster.is_live(client, ticket_of(client, {1, 1})));
  roster.follow({.newest_client = client, .ranges = {.keys = {{ids, {2, 1}}}}});
  EXPECT_FALSE(roster.is_live(client, ticket_of(client, {1, 1})));
  EXPECT_TRUE(roster.is_live(client, ticket_of(client, {2, 1})));
}

}  // namespace
}  // namespace pagepool
