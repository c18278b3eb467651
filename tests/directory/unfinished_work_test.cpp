// Runs that are being placed or swept are seen by no planner and no client.
#include "directory/term/term.h"
#include "protocol/layout_messages.h"
#include "tests/directory/stage.h"

namespace pagepool {
namespace {

class UnfinishedWork : public Stage {
 protected:
  static constexpr uint64_t kExtent = 1U << 18U;
  static constexpr uint64_t kSlice = directory::Sweeper::kRunsInSlice;
  static constexpr uint64_t kLarge = 12 * kSlice * kExtent;

  LinkId send(const RegionCall& call) {
    const LinkId link = leader().connect(Role::kOperator, now);
    deliver(leader().directory, link, call, now);
    return link;
  }
  RegionReply call(const RegionCall& message) {
    return ask<RegionReply>(leader().connect(Role::kOperator, now), message);
  }
  [[nodiscard]] RegionCall growth_to(uint64_t pages) const {
    return {1, RegionVerb::kGrow, "r", pages, keys.first};
  }
  /// Makes a region whose next growth goes on in its last extent.
  void make_ragged_region(size_t servers) {
    start(servers, {.overcommit = true});
    admin({{"command", "rebalance"}, {"enabled", false}});
    keys = keys_of(create("r", kSlice * kExtent).regions.at(0));
    keys = keys_of(call(growth_to(2 * kSlice * kExtent + 100)).regions.at(0));
  }
  /// No growth can finish until hear().
  void deafen() {
    for (FakeShard& one : shards) one.follows_to = table().totals().index;
  }
  void hear() {
    for (FakeShard& one : shards) one.follows_to = UINT64_MAX;
  }
  void drain(const std::string& name) {
    const Json reply = admin({{"command", "drain"}, {"server", name}});
    ASSERT_TRUE(server(name).is_draining()) << reply;
  }
  const RangeMap<Placement>::Entry& last_run() { return *table().runs().find(keys.end - 1); }

  Range keys;
};

// In a pool of two, some growth soon gives the new pages the pair of the last old ones.
TEST_F(UnfinishedWork, AGrowthIsFoldedIntoTheLastRunOnlyOnceItHasFinished) {
  make_ragged_region(2);
  bool could_fold = false;
  for (int tries = 0; tries < 8 && !could_fold; ++tries) {
    run_for(2 * settings.grace());
    deafen();
    const LinkId link = send(growth_to(keys.size() + 1));
    run_until([&] { return table().runs().find(keys.end) != nullptr; });
    could_fold = transition::can_fold(last_run().value, table().runs().find(keys.end)->value);
    run_until([&] {
      EXPECT_EQ(last_run().range.end, keys.end);
      return !leader().network.take<RegionReply>(link).empty();
    });
    hear();
    keys = keys_of(call(growth_to(keys.size() + 1)).regions.at(0));
  }
  ASSERT_TRUE(could_fold);
  run_until([&] { return last_run().range.size() > 1; });
}

TEST_F(UnfinishedWork, ADrainTakesTheRunsOfAGrowthOnlyOnceItHasFinished) {
  start(4);
  keys = keys_of(create("r", 1).regions.at(0));
  deafen();
  send(growth_to(5000));
  run_until([&] { return table().pages() == 5000; });
  const std::string drained = name_of(table().runs().find(keys.end)->value.primary);
  drain(drained);
  for (const Instant end = now + settings.grace() / 2; now < end; step())
    ASSERT_EQ(table().moves().first_from(keys.end), nullptr);
  hear();
  run_until([&] { return server(drained).usage.copies == 0; });
  EXPECT_EQ(table().region_named("r")->pages, 5000);
}

TEST_F(UnfinishedWork, ADrainTakesTheRunsOfANewRegionOnlyOnceItIsMade) {
  start(4, {.capacity_pages = 2 * kLarge});
  send({1, RegionVerb::kCreate, "r", kLarge});
  run_until([&] { return table().runs().size() > kSlice; });
  drain("s0");
  ASSERT_EQ(table().region_named("r"), nullptr);
  run_until([&] { return table().region_named("r") != nullptr || !table().moves().empty(); });
  EXPECT_NE(table().region_named("r"), nullptr);
  run_until([&] { return !table().moves().empty(); });
}

// Or regions that are made or grown one after another would put its restart off for ever.
TEST_F(UnfinishedWork, AServerThatHandsOverItsPrimariesGetsNoNewOnes) {
  keeping = {.outlives_process = true};
  start(4);
  create("old", 8192);
  run_for(1s);
  copying = false;
  ASSERT_EQ(admin({{"command", "restart"}, {"servers", {"s0"}}, {"patience_ms", 8000}})["ok"], true);
  run_until([&] { return server("s0").record.absence.step == AbsenceStep::kHandingOver; });
  const Usage before = server("s0").usage;
  ASSERT_EQ(create("new", 8192).status, Status::ok);
  EXPECT_EQ(server("s0").usage.primaries, before.primaries);
  EXPECT_GT(server("s0").usage.copies, before.copies);
}

// Each slice of the sweep ends inside an extent, so the piece that is left has no neighbour.
TEST_F(UnfinishedWork, ADrainLeavesADroppedRegionAlone) {
  start(4, {.capacity_pages = 4 * kLarge});
  admin({{"command", "rebalance"}, {"enabled", false}});
  keys = keys_of(create("r", kLarge).regions.at(0));
  for (uint64_t slice = 1; slice < 12; ++slice) {
    const uint64_t page = (slice * (kSlice - 2) + 1) * kExtent + 100;
    const Placement run = table().runs().find(keys.first + page)->value;
    for (const std::string name : {"s0", "s1", "s2"}) {
      if (name == name_of(run.primary) || name == name_of(run.backup)) continue;
      admin({{"command", "move"}, {"region", "r"}, {"page", page}, {"to", name}});
      break;
    }
    run_until([&] { return table().moves().empty(); });
  }
  ASSERT_EQ(table().runs().size(), 12 * kSlice + 22);
  copying = false;
  drain("s0");
  drain("s1");
  run_until([&] { return !table().moves().empty(); });
  send(drop_of("r"));
  run_until([&] { return table().region_named("r") == nullptr; });
  EXPECT_TRUE(table().moves().empty());
  const Epoch dropped_at = table().totals().horizon;
  // A new order gives the drain a turn at once.
  admin({{"command", "drain"}, {"server", "s0"}, {"rate", uint64_t{1} << 30U}});
  ASSERT_FALSE(table().runs().empty());
  run_until([&] {
    EXPECT_TRUE(table().moves().empty());
    return table().regions().empty();
  });
  EXPECT_EQ(table().totals().horizon, dropped_at);
}

TEST_F(UnfinishedWork, ClientsAreToldOfNoPageOfAGrowthThatIsTakenBack) {
  make_ragged_region(4);
  const LinkId client = leader().connect(Role::kClient, now);
  ask<Enrolled>(client, Enrol{.name = "task", .nonce = 7});
  const uint64_t changes = table().layout_changes().latest();
  deafen();
  const LinkId grower = send(growth_to(keys.size() + kLarge));
  size_t between_slices = 0;
  run_until([&] {
    const bool is_half_swept = table().runs().find(keys.end) == nullptr && table().pages() > keys.size();
    between_slices += is_half_swept ? 1 : 0;
    const auto reply = ask<RegionReply>(client, RegionCall{2, RegionVerb::kLocate, "", 0, keys.end - 1});
    EXPECT_EQ(reply.layout.back().range.end, keys.end);
    return between_slices > 0 && table().pages() == keys.size();
  });
  EXPECT_EQ(leader().network.take_one<RegionReply>(grower).status, Status::unavailable);
  EXPECT_EQ(table().layout_changes().latest(), changes);
}

// A leader of release 0.6.0 folded the first page of a growth into the last run, and began to move that.
TEST(SweeperAfterAnUpgrade, EndsAMoveBeforeItCutsIt) {
  constexpr Range kOld{page_key(1, 0), page_key(1, 8)};
  Table table;
  table.apply(BeginTerm{{.term = 1}});
  table.apply(ServerRecord{ServerId{1}});
  for (const uint32_t id : {1, 2, 3}) table.apply(ShardRecord{{ShardId{id}}, ServerId{1}});
  table.apply(RegionRecord{
      .region = {1, 8, "r"}, .extent_pages = 16, .ready = true, .growing_to = 9, .growths = {{4, 16}}});
  const Placement pair = transition::create(kOld.first, ShardId{1}, ShardId{2}, Epoch{1});
  table.apply(
      pagepool::Run{{kOld.first, kOld.end + 1}, transition::move_primary(pair, ShardId{3}, 4, Epoch{2})});

  FakeNetwork network;
  LogKeys log_keys;
  LogWriter log(StoreKeys(PoolId{}), table, log_keys, {}, {}, UINT64_MAX, {});
  directory::Term(network, table, log, {}, Instant{1h}, true).sweeper.cancel_growth(1);
  EXPECT_EQ(table.pages(), kOld.size());
  EXPECT_TRUE(table.moves().empty());
}

}  // namespace
}  // namespace pagepool
