#include <gmock/gmock.h>

#include "protocol/packed_layout.h"
#include "tests/directory/stage.h"

namespace pagepool {
namespace {

using testing::HasSubstr;
using Placing = Stage;

TEST_F(Placing, CopiesAndPrimariesSpreadEvenlyOverAllShards) {
  start(4, {.shards = 2});
  ASSERT_EQ(create("r", 300'000).status, Status::ok);
  for (const auto& [range, run] : all_runs()) EXPECT_NE(name_of(run.primary), name_of(run.backup));
  for (const auto& [id, shard] : table().shards()) {
    EXPECT_NEAR(shard.usage.copies, 75'000, 7'500);
    EXPECT_NEAR(shard.usage.primaries, 37'500, 5'000);
    EXPECT_EQ(shard.server->partners.size(), 3);
  }
  expect_views_agree();
}

TEST_F(Placing, AServersPrimariesHaveTheirBackupsOnAllOfItsPartners) {
  start(4);
  ASSERT_EQ(create("r", 4096).status, Status::ok);
  std::map<std::pair<ShardId, ShardId>, uint64_t> pages;
  for (const auto& [range, run] : all_runs()) pages[{run.primary, run.backup}] += range.size();
  EXPECT_EQ(pages.size(), 4 * 3);
  for (const auto& [pair, count] : pages) EXPECT_NEAR(count, 4096.0 / 12, 100);
}

TEST_F(Placing, ReplicasShareAZoneOnlyWhileTheOtherIsGivenUp) {
  start(3);
  for (const char* name : {"b0", "b1", "b2"}) add_server(name, {.zone = "b"});
  run_for(100ms);
  create("r", 8192);
  const auto are_apart = [&] {
    return std::ranges::all_of(all_runs(), [&](const auto& entry) {
      return entry.value.backup != kNoShard &&
             name_of(entry.value.primary)[0] != name_of(entry.value.backup)[0];
    });
  };
  EXPECT_TRUE(are_apart());
  for (const char* name : {"b0", "b1", "b2"}) kill(name);
  run_for(3s);
  EXPECT_EQ(status()["pages_short_of_copies"], 8192);
  for (const char* name : {"b0", "b1", "b2"})
    ASSERT_EQ(admin({{"command", "declare_dead"}, {"server", name}})["ok"], true);
  run_for(3s);
  EXPECT_EQ(status()["pages_short_of_copies"], 0);
  add_server("b0", {.zone = "b"});
  run_until(are_apart);
  run_for(10s);
  EXPECT_EQ(status()["rebalance"]["active"], false);
}

TEST_F(Placing, RoomIsKeptToRepairTheLargestServer) {
  start(3, {.capacity_pages = 2560});
  const RegionReply refusal = create("r", 2560 + 256);
  EXPECT_EQ(refusal.status, Status::no_space);
  EXPECT_THAT(refusal.message, HasSubstr("2 MiB more"));
  EXPECT_TRUE(table().regions().empty());
  EXPECT_EQ(create("r", 2560).status, Status::ok);
  kill("s0");
  run_for(100ms);
  run_until_whole();
}

TEST_F(Placing, TwoServersFillToTheLastPageAndOneHoldsNothing) {
  start(1, {.capacity_pages = 1001, .shards = 3});
  EXPECT_THAT(create("r", 1).message, HasSubstr("two copies need two"));
  add_server("s1", {.capacity_pages = 3003});
  run_for(100ms);
  EXPECT_EQ(create("r", 3003).status, Status::ok);
  EXPECT_EQ(create("more", 1).status, Status::no_space);
}

TEST_F(Placing, ALargeServerHasManyPartnersAndEachOfItsShardsFew) {
  start(64, {.capacity_pages = 40'700'000, .shards = 8});
  ASSERT_EQ(create("r", 10'000'000'000).status, Status::ok);
  for (const auto& [id, entry] : table().servers()) {
    // Its repair lasts as long as the partner that sends most needs.
    EXPECT_GE(entry.usage.copies / std::ranges::max(entry.partners | std::views::values), 22);
    EXPECT_LE(entry.partners.size(), 36);
    for (const ShardEntry* shard : entry.members) EXPECT_LE(shard->partners.size(), 16);
  }
}

TEST_F(Placing, FortyTerabytesOnSixtyFourServers) {
  start(64, {.overcommit = true});
  RegionReply made = create("r", 10'000'000'000);
  EXPECT_LT(codec::encode(made).size(), 38147 * 6);
  ASSERT_TRUE(unpack_layout(made));
  ASSERT_EQ(made.layout.size(), 38147);
  for (const auto& [range, location] : made.layout) {
    const auto* run = table().runs().find(range.first);
    ASSERT_TRUE(run->range == range && location_of(run->value) == location) << range.first;
  }
  for (const auto& [id, entry] : table().servers()) {
    EXPECT_THAT(entry.partners.size(), testing::AllOf(testing::Ge(8), testing::Le(16)));
    EXPECT_NEAR(static_cast<double>(entry.usage.copies) / 312'500'000, 1, 0.01);
  }
  copying = false;
  run_until([&] { return leader().directory.is_settled(); });
  kill("s0");
  run_until([&] { return server("s0").members.empty(); });
  // The eviction and all of its repairs are one commit.
  step();
  step();
  EXPECT_EQ(server("s0").usage.copies, 0);
  EXPECT_TRUE(leader().directory.is_settled());
}

}  // namespace
}  // namespace pagepool
