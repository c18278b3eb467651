// How a client keeps the layouts of regions that it is not using.
#include "protocol/layout_messages.h"
#include "tests/client_core/client_story.h"

namespace pagepool {
namespace {

class IdleRegion : public Joined {
 protected:
  void SetUp() override {
    enrol({member(kA), member(kB), member(kC)});
    for (const ShardId shard : {kA, kB, kC}) welcome(shard, Standing::kNew);
    answer_keep_alives();
    client.call(RegionVerb::kOpen, region.name, 0, now);
    turn();
    reply({.regions = {region}, .layout = {{keys_of(region), kOnA}}, .position = {1, 20}});
  }

  /// From where the client awaits news of the region.
  uint64_t awaited() {
    const std::vector<Sent<FollowLayouts>> asks = network.take<FollowLayouts>(directory());
    EXPECT_EQ(asks.size(), 1);
    EXPECT_EQ(asks.at(0).message.layouts.size(), 1);
    return asks.at(0).message.layouts.at(0).index;
  }

  Request read = Request::read(region, 5, buffer);
};

TEST_F(IdleRegion, IsReadWithNoDirectoryAfterBothItsServersHaveGone) {
  EXPECT_EQ(awaited(), 20);
  tell(directory(), Members{.complete = true, .members = {member(kC)}});
  tell(directory(), LayoutNews{{1, 30}, 1, {{keys_of(region), {Epoch{12}, kC}}}});
  cut(directory());
  submit(read);
  answer(kC, access_at(kC), Verdict::kDone);
  EXPECT_EQ(outcome(read), "ok");
}

TEST_F(IdleRegion, SendsNothingToAServerThatHasBeenDrained) {
  tell(directory(), LayoutNews{{1, 30}, 1, {{keys_of(region), kOnB}}});
  submit(read);
  EXPECT_TRUE(quiet(kA));
  EXPECT_EQ(access_at(kB).epoch, kOnB.epoch);
}

TEST_F(IdleRegion, AsksTheNextLeaderForWhatItMissed) {
  const Region later{.id = 2, .pages = 10, .name = "later"};
  EXPECT_EQ(awaited(), 20);
  client.call(RegionVerb::kOpen, later.name, 0, now);
  turn();
  reply({.regions = {later}, .layout = {{keys_of(later), kOnA}}, .position = {1, 25}});
  EXPECT_EQ(awaited(), 25) << "only the new region is named";
  tell(directory(), LayoutNews{{1, 30}, 1});  // It was sent before the directory heard of that one.

  cut(directory());
  tell(directory(), Enrolled{kSelf});
  const std::vector<KnownLayout> known = network.take_one<FollowLayouts>(directory()).layouts;
  ASSERT_EQ(known.size(), 2);
  EXPECT_EQ(known[0].index, 30);
  EXPECT_EQ(known[1].index, 25);
}

// A restored directory could give out those epochs again.
TEST_F(IdleRegion, NamesTheHistoryOfItsNewsToTheNextLeader) {
  tell(directory(), LayoutNews{{1, 30}, 1, {{keys_of(region), kOnB}}});
  cut(directory());
  EXPECT_EQ(network.take_one<Enrol>(directory()).seen.position.index, 30);
}

TEST_F(IdleRegion, LeavesNothingBehindWhenAnotherClientDropsIt) {
  tell(link(kA), Mapping{keys_of(region), kOnA, true});
  tell(directory(), LayoutNews{.position = {1, 30}, .dropped = {region.id}});
  EXPECT_TRUE(client.mappings().empty());
  EXPECT_EQ(client.mappings().runs(), 0);
  EXPECT_FALSE(client.holds_grant(kA, key(5)));
}

}  // namespace
}  // namespace pagepool
