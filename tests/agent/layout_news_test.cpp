// An agent follows layouts for all its guests.
#include "protocol/layout_messages.h"
#include "tests/agent/agent_story.h"

namespace pagepool {
namespace {

using FollowingLayouts = AgentStory;

TEST_F(FollowingLayouts, AGuestsFirstAccessGoesToTheNewPlaceWhichIsAlsoSaved) {
  const LinkId guest = join(7);
  EXPECT_EQ(network.take_one<FollowLayouts>(directory()).layouts.at(0).index, 1);
  tell(directory(), LayoutNews{{1, 9}, 1, {{keys_of(region), {Epoch{11}, kC, kB}}}});
  tell(guest, read(1));
  EXPECT_EQ(network.take<Access>(link(kC)).size(), 1);

  const RegionReply saved = agent.state().value_or(agent::SavedState{}).regions.at(0);
  EXPECT_EQ(saved.layout.at(0).location.primary, kC);
  EXPECT_EQ(saved.position.index, 9);
}

TEST_F(FollowingLayouts, ALargeLayoutIsSavedInShortVisitsUnlessItIsDroppedMeanwhile) {
  constexpr uint64_t kRuns = 5000;
  RegionReply large{.tag = 1, .regions = {{.id = 4, .pages = kRuns, .name = "large"}}, .position = {1, 5}};
  for (uint64_t page = 0; page < kRuns; ++page)
    large.layout.push_back({only(page_key(4, page)), {Epoch{page + 1}, kA, kB}});
  tell(directory(), Carried{99}, framed(network.pool(), large));
  const auto saved_regions = [&](int drop_at) {
    int visits = 0;
    const auto visit = [&](const auto& look) {
      if (++visits == drop_at) tell(directory(), LayoutNews{.position = {1, 9}, .dropped = {4}});
      const uint64_t before = items_worked_on;
      look(agent);
      EXPECT_LT(items_worked_on - before, kRuns / 10);
    };
    return Agent::gather_state(visit).value_or(agent::SavedState{}).regions;
  };
  const std::vector<LocatedRun> layout = saved_regions(0).back().layout;
  ASSERT_EQ(layout.size(), kRuns);
  for (uint64_t page = 0; page < kRuns; ++page) EXPECT_EQ(layout[page].location.epoch, Epoch{page + 1});
  EXPECT_EQ(saved_regions(10).size(), 1);
}

TEST_F(FollowingLayouts, ALayoutThatNeverCameIsAskedForWhole) {
  const RegionReply bare{.tag = 1, .regions = {{.id = 4, .pages = 10, .name = "bare"}}, .position = {1, 5}};
  std::ignore = network.take<FollowLayouts>(directory());
  tell(directory(), Carried{99}, framed(network.pool(), bare));
  EXPECT_EQ(network.take_one<FollowLayouts>(directory()).layouts.at(0).index, 0);
}

TEST_F(FollowingLayouts, GuestsHearOfADrop) {
  const LinkId guest = accept();
  tell(guest, Enrol{.nonce = 70});
  const uint64_t channel = network.take_one<Carried>(directory()).channel;
  tell(directory(), Carried{channel}, framed(network.pool(), Enrolled{ClientId{7}}));
  tell(guest, FollowLayouts{1, {{region.id, 1}}});
  EXPECT_TRUE(network.take<Carried>(directory()).empty()) << "the directory's work must go by machines";
  tell(directory(), LayoutNews{.position = {1, 9}, .dropped = {region.id}});
  EXPECT_EQ(agent.stats().runs, 0);
  EXPECT_THAT(network.take_one<LayoutNews>(guest).dropped, testing::ElementsAre(region.id));
}

}  // namespace
}  // namespace pagepool
