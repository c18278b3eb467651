// The table grows with the size of regions more than with their number, and the leader takes it in parts.
#include "tests/directory/stage.h"

namespace pagepool {
namespace {

class ManyRegions : public Stage {
 protected:
  /// Only the leader and the region's own shards run meanwhile, which is much quicker than a step of all.
  void create_many(size_t regions, uint64_t pages) {
    const LinkId link = leader().connect(Role::kOperator, now);
    for (size_t index = 0; index < regions; ++index) {
      deliver(leader().directory, link,
              RegionCall{index + 1, RegionVerb::kCreate, "r" + std::to_string(index), pages}, now);
      std::vector<Sent<RegionReply>> replies;
      while ((replies = leader().network.take<RegionReply>(link)).empty()) {
        leader().step(etcd, now);
        vouch_for_newest_region();
      }
      ASSERT_EQ(replies.front().message.status, Status::ok) << replies.front().message.message;
      if (index % 16 == 0) step();
    }
  }
  void vouch_for_newest_region() {
    const auto vouch = [&](Range /*range*/, const Placement& run) {
      for (const ShardId id : {run.primary, run.backup})
        deliver(leader().directory, shards.at(raw(id) - 1).link, Report{.position = table().position()}, now);
    };
    const RegionRecord& newest = table().regions().rbegin()->second;
    if (!newest.ready) table().runs().for_each(keys_of(newest.region), vouch);
  }
};

TEST_F(ManyRegions, TheStatedNumberFitsOnFiveHundredAndTwelveShards) {
  start(8, {.shards = 64});
  create_many(16'384, 8192);
  EXPECT_LT(table().runs().size(), 150'000);
  EXPECT_EQ(create("more", 1).message, "the directory's table is full");
  for (const auto& [id, shard] : table().shards()) EXPECT_NEAR(shard.usage.copies, 524'288, 52'000);
}

TEST_F(ManyRegions, ALargeRegionAfterManySmallOnesAndASmallOneAfterALargeOneAreBothCutFinely) {
  start(4, {.shards = 4});
  const auto extent_pages_of = [&](const RegionReply& reply) {
    return table().extent_of(keys_of(reply.regions.at(0)).first).size();
  };
  EXPECT_EQ(extent_pages_of(create("first", 1U << 20U)), 4096);
  EXPECT_EQ(extent_pages_of(create("small", 1024)), 8);
  create_many(1000, 4);
  EXPECT_EQ(extent_pages_of(create("large", 1U << 20U)), 8192);
}

TEST_F(ManyRegions, NoTurnOfTheLeaderRepairsMoreThanACommitHolds) {
  start(4, {.overcommit = true});
  create("r", 1ULL << 32U);
  copying = false;
  kill("s0");
  uint64_t most = 0;
  size_t turns = 0;
  for (; server("s0").usage.copies > 0; ++turns) {
    const uint64_t before = table().totals().index;
    step();
    most = std::max(most, table().totals().index - before);
  }
  EXPECT_LT(most, 2100);
  EXPECT_LE(turns, 8);  // Of 8,192 runs. Each part follows the last at once.
}

TEST_F(ManyRegions, ANewLeaderSendsTheTableToItsShardsAFewAtATime) {
  start(8, {.overcommit = true});
  create("r", 1ULL << 33U);  // Each shard has 8,192 runs.
  run_for(1s);
  kill_leader();
  size_t welcomed = 0;
  while (welcomed < shards.size()) {
    step();
    const auto now_welcomed = static_cast<size_t>(std::ranges::count_if(
        shards, [&](const FakeShard& one) { return one.process == &leader() && one.next_report != kNever; }));
    ASSERT_LE(now_welcomed - std::exchange(welcomed, now_welcomed), 4);
  }
  expect_views_agree();
  EXPECT_EQ(evictions(), 0);
}

}  // namespace
}  // namespace pagepool
