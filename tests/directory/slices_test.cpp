// Regions of many runs are made, grown and dropped in turns that do not grow with them.
#include "directory/term/sweeper.h"
#include "protocol/cache_messages.h"
#include "protocol/layout_messages.h"
#include "protocol/region_progress.h"
#include "tests/directory/mixed_stage.h"

namespace pagepool {
namespace {

class Slices : public MixedStage {
 protected:
  static constexpr size_t kSlice = directory::Sweeper::kRunsInSlice;
  static constexpr size_t kRuns = 12 * kSlice;
  static constexpr uint64_t kPages = kRuns << 18U;
  static inline const ServerOptions kRoomy{.overcommit = true};

  void begin() {
    start(4, kRoomy);
    keys = keys_of(create("r", kPages).regions.at(0));
    ASSERT_EQ(table().runs().size(), kRuns);
  }
  LinkId send(const RegionCall& call) {
    const LinkId link = leader().connect(Role::kOperator, now);
    deliver(leader().directory, link, call, now);
    return link;
  }
  LinkId enrol() {
    const LinkId link = leader().connect(Role::kClient, now);
    client = ask<Enrolled>(link, Enrol{.name = "task", .nonce = 7, .client = client}).client;
    return link;
  }
  void run_into_drop() {
    run_until([&] { return table().runs().size() < kRuns - kSlice; });
    ASSERT_GT(table().runs().size(), kRuns / 2);
  }
  /// Runs until the table has only so many runs, and no shard may have more meanwhile.
  void expect_sweep_to(size_t runs) {
    size_t before = table().runs().size();
    ASSERT_GT(before, runs + kSlice);
    run_until([&] {
      EXPECT_LE(std::exchange(before, table().runs().size()) - table().runs().size(), kSlice);
      for (const FakeShard& one : shards) {
        const bool has_view = one.process == &leader() && one.next_report != kNever;
        EXPECT_LE(has_view && one.state == FakeShard::State::kRunning ? one.runs.size() : 0, runs);
      }
      return before == runs;
    });
    expect_views_agree();
  }

  Range keys;
  ClientId client{};
};

TEST_F(Slices, ADropIsAnsweredWhenItsRoomIsFreeAndLaterCallsWaitForThat) {
  begin();
  const LinkId dropper = send(drop_of("r"));
  const LinkId maker = send({1, RegionVerb::kCreate, "r", 1});
  run_into_drop();
  EXPECT_TRUE(leader().network.take<RegionReply>(dropper).empty());
  EXPECT_TRUE(leader().network.take<RegionReply>(maker).empty());
  run_until([&] { return table().region_named("r") != nullptr; });
  expect_views_agree();
  EXPECT_EQ(leader().network.take_one<RegionReply>(dropper).regions.at(0).pages, kPages);
  EXPECT_EQ(leader().network.take_one<RegionReply>(maker).status, Status::ok);
  EXPECT_EQ(table().pages(), 1);
  EXPECT_EQ(table().regions().size(), 1);
}

TEST_F(Slices, ShardsHearOfADropAtOnceAndOfNoRepairOfItsRuns) {
  start(4, kRoomy);
  create("other", 100);
  keys = keys_of(create("r", 5 * kPages).regions.at(0));
  send(drop_of("r"));
  run_until([&] { return table().region_named("r") == nullptr; });
  run_for(2 * kStep);
  kill("s0");
  uint64_t damaged = 0;
  run_until([&] {
    damaged = std::max(damaged, table().damaged_pages());
    for (const FakeShard& one : shards) EXPECT_EQ(one.runs.first_from(keys.first), nullptr);
    return table().regions().size() == 1;
  });
  EXPECT_GT(damaged, 100);
  run_until_whole();
  expect_views_agree();
}

TEST_F(Slices, ANewLeaderGoesOnWithADropAndAnswersItsCallAgain) {
  begin();
  const RegionCall drop = drop_of("r");
  deliver(leader().directory, enrol(), drop, now);
  run_into_drop();
  kill_leader();
  expect_sweep_to(0);
  EXPECT_TRUE(table().regions().empty());
  EXPECT_EQ(ask<RegionReply>(enrol(), drop).status, Status::ok);
}

TEST_F(Slices, ToClientsARegionHasGoneFromTheFirstSliceOn) {
  begin();
  const uint32_t id = region_of(keys.first);
  const LinkId link = enrol();
  ASSERT_EQ(ask<RegionReply>(link, RegionCall{1, RegionVerb::kSeal, "r", 0, keys.first}).status, Status::ok);
  const auto status_of_call = [&](const RegionCall& call) { return ask<RegionReply>(link, call).status; };
  send(drop_of("r"));
  run_until([&] { return table().region_named("r") == nullptr; });

  EXPECT_EQ(ask<Permit>(link, AskPermit{{id}}).dropped, std::vector{id});
  EXPECT_EQ(status_of_call({2, RegionVerb::kOpen, "r"}), Status::no_region);
  EXPECT_EQ(status_of_call({3, RegionVerb::kLocate, "", 0, keys.end - 1}), Status::no_region);
  const LayoutNews news = ask<LayoutNews>(link, FollowLayouts{.layouts = {{id}}});
  EXPECT_EQ(news.dropped, std::vector{id});
  EXPECT_TRUE(news.runs.empty());
  EXPECT_FALSE(table().runs().empty());
}

TEST_F(Slices, ANewLeaderTakesBackAHalfMadeRegion) {
  start(4, kRoomy);
  send({1, RegionVerb::kCreate, "r", kPages});
  run_until([&] { return table().runs().size() > kRuns * 3 / 4; });
  kill_leader();
  expect_sweep_to(0);
  EXPECT_TRUE(table().regions().empty());
}

TEST_F(Slices, ANewLeaderTakesBackAGrowthAndTheNextIsHeardOf) {
  start(4, kRoomy);
  keys = keys_of(create("r", 1).regions.at(0));
  const RegionCall growth{1, RegionVerb::kGrow, "r", kPages, keys.first};
  send(growth);
  run_until([&] { return table().runs().size() > kRuns * 3 / 4; });
  kill_leader();
  expect_sweep_to(1);
  EXPECT_EQ(ask<RegionReply>(leader().connect(Role::kOperator, now), growth).status, Status::ok);
  EXPECT_EQ(table().pages(), kPages);
  expect_views_agree();
}

TEST_F(Slices, AVastGrowthGetsLargerExtentsAndIsStillWholeAndEven) {
  constexpr uint64_t kExtent = 2 * kPages / kRuns;
  start(20, {.shards = 4, .overcommit = true});
  keys = keys_of(create("r", kPages + 5).regions.at(0));
  const uint64_t pages = 10 * kPages + 7;
  const RegionCall growth{1, RegionVerb::kGrow, "r", pages, keys.first};
  ASSERT_EQ(ask<RegionReply>(leader().connect(Role::kOperator, now), growth).status, Status::ok);
  EXPECT_EQ(table().pages(), pages);
  EXPECT_TRUE(table().runs().gaps({keys.first, keys.first + pages}).empty());

  EXPECT_EQ(table().extent_of(keys.first).size(), kExtent / 2);
  EXPECT_EQ(table().extent_of(keys.end).size(), kExtent);
  for (const auto& [range, run] : all_runs()) ASSERT_EQ(table().extent_of(range.first), range);
  const double share = static_cast<double>(pages) / 20;
  for (const auto& [id, server] : table().servers()) {
    EXPECT_NEAR(server.usage.copies, 2 * share, 2 * kExtent);
    EXPECT_NEAR(server.usage.primaries, share, share / 100);
  }
  // Any part of it is spread too.
  std::set<ShardId> holders;
  for (const auto& [range, run] : table().runs().entries({keys.end, keys.end + 200 * kExtent}))
    holders.insert({run.primary, run.backup});
  EXPECT_GT(holders.size(), shards.size() * 9 / 10);
}

TEST_F(Slices, LeaveTheTimeOfEachCommitToTheShardsReports) {
  start(4, kRoomy);
  send({1, RegionVerb::kCreate, "r", kPages});
  step();
  leader().etcd = FakeProcess::Etcd::kStalls;
  step();
  const size_t before = table().runs().size();
  run_for(50 * kStep);
  EXPECT_EQ(table().runs().size(), before);
}

class SlicesInAStall : public Slices {
 protected:
  /// Every link to the leader breaks for so long, when half of the region is placed.
  Status create_through(Duration stall) {
    start(4, {.capacity_pages = kPages * 3 / 4});
    const LinkId link = send({1, RegionVerb::kCreate, "r", kPages});
    run_until([&] { return table().runs().size() > kRuns * 3 / 4; });
    for (FakeShard& one : shards) {
      one.reaches_directory = false;
      leader().network.close(one.link);
      leader().directory.on_close(one.link, CloseReason::kBroken, now);
    }
    run_for(stall);
    for (FakeShard& one : shards) one.reaches_directory = true;
    run_for(1s);
    return leader().network.take_one<RegionReply>(link).status;
  }
};

TEST_F(SlicesInAStall, AShortOneIsWaitedOut) { EXPECT_EQ(create_through(settings.grace() / 2), Status::ok); }

TEST_F(SlicesInAStall, AfterALongOneTheCallerIsToldToTryAgain) {
  EXPECT_EQ(create_through(2 * settings.grace()), Status::unavailable);
  EXPECT_TRUE(table().regions().empty());
}

TEST_F(Slices, CallersHearOfProgressAndOfNoneWhileNothingMoves) {
  start(4, kRoomy);
  const LinkId first = send({1, RegionVerb::kCreate, "r", 8 * kPages});
  const LinkId second = send({2, RegionVerb::kCreate, "other", 1});
  run_until([&] { return table().region_named("other") != nullptr; });
  run_for(100ms);
  EXPECT_EQ(leader().network.take<RegionProgress>(first).at(0).message.tag, 1);
  EXPECT_EQ(leader().network.take<RegionProgress>(second).at(0).message.tag, 2);

  shard("s0").follows_to = table().totals().index;
  const LinkId dropper = send(drop_of("r"));
  run_for(1s);
  EXPECT_TRUE(leader().network.take<RegionProgress>(dropper).empty());
  shard("s0").follows_to = UINT64_MAX;
  run_until([&] { return table().pages() == 1; });
  EXPECT_FALSE(leader().network.take<RegionProgress>(dropper).empty());
}

}  // namespace
}  // namespace pagepool
