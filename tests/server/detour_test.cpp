// A member that reaches no directory, and one that it asks for the way.
#include "tests/server/shard_stage.h"

namespace pagepool {
namespace {

class DetourStory : public ShardStage {
 protected:
  void SetUp() override {
    pass(0s);
    tell(directory(), complete_view());
  }

  static View complete_view() {
    View view{.complete = true, .self = kSelf, .position = {1, 1}, .newest = kThird};
    for (const ShardId shard : {kSelf, kSecond, kThird})
      view.members.push_back({.id = shard, .address = address_of(shard), .process = raw(shard)});
    return view;
  }
  void cut(LinkId link) {
    network_.close(link);
    shard_.on_close(link, CloseReason::kBroken, now_);
    pass(1us);
  }
  /// Its link to the directory breaks, and the next is never answered.
  void lose_directory() {
    cut(directory());
    pass(1s);
    await_timeout();
  }
  void await_timeout() {
    pass(kStageSettings.takeover);
    pass(1s);
  }
  LinkId link_to(ShardId shard) { return network_.link_to(address_of(shard)); }
  LinkId ask_for_detour(ShardId from) {
    const LinkId link = connect(Role::kServer);
    tell(link, PeerHello{from, kSelf, {}, raw(kSelf), raw(from)});
    tell(link, Detour{});
    return link;
  }
};

TEST_F(DetourStory, AMemberJoinsThroughTheFirstServerThatHasALeader) {
  lose_directory();
  cut(link_to(kSecond));
  await_timeout();
  EXPECT_EQ(network_.take<Detour>(link_to(kThird)).size(), 1);
  EXPECT_EQ(network_.take_one<Join>(link_to(kThird)).shard, kSelf);
  tell(link_to(kThird), complete_view());
  EXPECT_FALSE(network_.take<Report>(link_to(kThird)).empty());
}

TEST_F(DetourStory, ItGoesBackToTheDirectWay) {
  lose_directory();
  tell(link_to(kSecond), complete_view());
  pass(kLongestDetour);
  EXPECT_EQ(link_to(kSecond), kNoLink);
  EXPECT_NE(directory(), kNoLink);
}

TEST_F(DetourStory, AGuidePassesMessagesBothWaysUntilEitherEndCloses) {
  const LinkId own = directory();
  const LinkId lost = ask_for_detour(kSecond);
  const LinkId onward = directory();
  ASSERT_NE(onward, own);
  tell(lost, Join{.shard = kSecond});
  EXPECT_EQ(network_.take_one<Join>(onward).shard, kSecond);
  tell(onward, Evicted{});
  EXPECT_EQ(network_.take<Evicted>(lost).size(), 1);
  cut(onward);
  EXPECT_FALSE(network_.is_open(lost));
  EXPECT_TRUE(shard_.stats().joined);
}

TEST_F(DetourStory, OneThatIsOnADetourItselfGuidesNobody) {
  lose_directory();
  tell(link_to(kSecond), complete_view());
  EXPECT_FALSE(network_.is_open(ask_for_detour(kThird)));
}

}  // namespace
}  // namespace pagepool
