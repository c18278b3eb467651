#include <gmock/gmock.h>

#include "tests/directory/stage.h"

namespace pagepool {
namespace {

class Growing : public Stage {
 protected:
  void begin(uint64_t pages, const ServerOptions& options = {}) {
    start(4, options);
    id = create("r", pages).regions.at(0).id;
  }
  [[nodiscard]] RegionCall growth_to(uint64_t pages) const {
    return {.tag = 1, .verb = RegionVerb::kGrow, .name = "r", .pages = pages, .key = page_key(id, 0)};
  }
  RegionReply call(const RegionCall& message) {
    return ask<RegionReply>(leader().connect(Role::kOperator, now), message);
  }
  RegionReply grow(uint64_t pages) { return call(growth_to(pages)); }

  /// Fails the test unless just these pages are placed, each run within the extent that it names.
  void expect_size(uint64_t pages) {
    EXPECT_EQ(table().region_named("r")->pages, pages);
    EXPECT_EQ(table().pages(), pages);
    for (const auto& [range, run] : all_runs()) {
      EXPECT_EQ(table().extent_of(range.first).first, run.extent);
      EXPECT_LE(range.end, table().extent_of(range.first).end);
    }
    run_for(100ms);
    expect_views_agree();
  }

  uint32_t id = 0;
};

TEST_F(Growing, AddsRunsAndLeavesTheOldOnesAlone) {
  begin(1001);
  const auto before = all_runs();
  const RegionReply reply = grow(50'000);
  EXPECT_EQ(reply.regions.at(0).pages, 50'000);
  EXPECT_EQ(reply.layout.back().range.end, page_key(id, 50'000));
  for (const auto& [range, run] : before) EXPECT_EQ(table().runs().find(range.first)->value, run);
  expect_size(50'000);
}

TEST_F(Growing, ASizeThatIsReachedAlreadyChangesNothing) {
  begin(100);
  EXPECT_EQ(grow(200).regions.at(0).pages, 200);
  EXPECT_EQ(grow(200).regions.at(0).pages, 200);
  EXPECT_EQ(grow(150).regions.at(0).pages, 200);
  expect_size(200);
}

TEST_F(Growing, CallsThatChangeNothingShareACommit) {
  begin(100);
  const LinkId link = leader().connect(Role::kOperator, now);
  for (int task = 0; task < 2560; ++task) deliver(leader().directory, link, growth_to(200), now);
  const Instant asked = now;
  EXPECT_EQ(create("other", 1).status, Status::ok);
  EXPECT_LT(now - asked, 1s);
  EXPECT_EQ(leader().network.take<RegionReply>(link).size(), 2560);
}

TEST_F(Growing, ManyStepsFromOnePageMakeFewRuns) {
  begin(1);
  uint64_t pages = 1;
  while (pages < 1'000'000) ASSERT_EQ(grow(pages += pages / 4 + 1).status, Status::ok);
  EXPECT_LT(table().runs().size(), 1500);
  EXPECT_LE(table().regions().at(id).growths.size(), 19);
  expect_size(pages);
}

TEST_F(Growing, IsRefusedWithoutRoomOrForARegionThatIsSealedOrGone) {
  begin(100, {.capacity_pages = 1000});
  EXPECT_EQ(grow(5000).status, Status::no_space);
  EXPECT_EQ(grow(kMaxRegionPages + 1).status, Status::invalid);
  ASSERT_EQ(call({.tag = 1, .verb = RegionVerb::kSeal, .name = "r", .key = page_key(id, 0)}).status,
            Status::ok);
  EXPECT_EQ(grow(101).status, Status::sealed);
  ASSERT_EQ(call(drop_of("r")).status, Status::ok);
  create("r", 100);
  EXPECT_EQ(grow(101).status, Status::no_region);
  expect_size(100);
}

TEST_F(Growing, WaitsForTheShardsToHearAndIsTakenBackByANewLeader) {
  begin(1001);
  shard("s0").follows_to = table().totals().index;
  deliver(leader().directory, leader().connect(Role::kOperator, now), growth_to(9000), now);
  run_for(50ms);
  ASSERT_EQ(table().pages(), 9000);
  EXPECT_EQ(table().region_named("r")->pages, 1001);

  kill_leader();
  shard("s0").follows_to = UINT64_MAX;
  run_for(1s);
  expect_size(1001);
  EXPECT_EQ(grow(3000).status, Status::ok);
  expect_size(3000);
}

// Cut off from the directory, they would go on telling a saver the old size.
TEST_F(Growing, IsRefusedUntilTheServersOfTheFirstPageHaveHeard) {
  begin(1001);
  const Placement first = table().runs().find(page_key(id, 0))->value;
  const auto deafen = [&](bool holders) {
    for (const char* name : {"s0", "s1", "s2", "s3"}) {
      const bool holds = table().shard(first.primary).server->name() == name ||
                         table().shard(first.backup).server->name() == name;
      shard(name).follows_to = holds == holders ? table().totals().index : UINT64_MAX;
    }
  };
  deafen(true);
  const RegionReply refusal = grow(9000);
  EXPECT_EQ(refusal.status, Status::unavailable);
  EXPECT_THAT(refusal.message, testing::HasSubstr("first page"));
  EXPECT_EQ(table().region_named("r")->pages, 1001);
  EXPECT_EQ(table().pages(), 1001);

  deafen(false);
  EXPECT_EQ(grow(9000).status, Status::ok);
  EXPECT_EQ(table().region_named("r")->pages, 9000);
}

}  // namespace
}  // namespace pagepool
