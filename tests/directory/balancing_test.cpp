#include <random>

#include "tests/directory/stage.h"

namespace pagepool {
namespace {

class Balancing : public Stage {
 protected:
  void SetUp() override { settings.move_slice_pages = 1U << 18U; }

  /// The pages by which servers are above, and below, 5% of the mean fullness.
  std::pair<double, double> outside_band() {
    double capacity = 0;
    for (const auto& [id, entry] : table().servers()) capacity += static_cast<double>(entry.capacity);
    std::pair<double, double> outside;
    for (const auto& [id, entry] : table().servers()) {
      const double due = 2 * static_cast<double>(table().pages() * entry.capacity) / capacity;
      outside.first += std::max(0.0, static_cast<double>(entry.usage.copies) - 1.05 * due);
      outside.second += std::max(0.0, 0.95 * due - static_cast<double>(entry.usage.copies));
    }
    return outside;
  }

  void expect_evens_out() {
    run_for(1s);
    EXPECT_EQ(copies_moved, 0);
    const auto [above, below] = outside_band();
    run_for(15s);
    EXPECT_EQ(outside_band(), std::pair(0.0, 0.0));
    RecordProperty("moved_over_least",
                   std::to_string(static_cast<double>(copies_moved) / std::max(above, below)));
    EXPECT_LE(copies_moved, 1.2 * std::max(above, below));
    expect_rest();
  }

  void expect_rest() {
    const uint64_t moved = copies_moved;
    run_for(40s);
    EXPECT_EQ(copies_moved, moved);
  }

  /// Makes the first page of each of some extents on s0 hot.
  void heat_pages(size_t count, uint64_t rate) {
    for (const auto& [range, run] : all_runs()) {
      if (name_of(run.primary) == "s0" && hot_pages.size() < count) hot_pages[range.first + 1] = rate;
    }
  }
  double load_of(const std::string& name) { return status_of(name)["accesses_per_s"]; }
};

TEST_F(Balancing, ANewServerGetsItsShareOfCopiesAndOfPrimaries) {
  start(4, {.shards = 2});
  create("r", 1'000'000);
  add_server("new", {.shards = 2});
  expect_evens_out();
  EXPECT_NEAR(static_cast<double>(server("new").usage.primaries) / server("new").usage.copies, 0.5, 0.1);
}

TEST_F(Balancing, ServersOfUnequalSizesEvenOut) {
  start(3);
  add_server("large", {.capacity_pages = 1U << 21U});
  run_for(100ms);
  create("r", 1'000'000);
  add_server("small", {.capacity_pages = 1U << 19U});
  add_server("larger", {.shards = 3});
  expect_evens_out();
}

TEST_F(Balancing, PartnersStayFewInALargePool) {
  start(32);
  create("r", 8'000'000);
  add_server("new");
  add_server("newer");
  expect_evens_out();
  for (const auto& [id, entry] : table().servers()) EXPECT_LE(entry.partners.size(), 20);
}

TEST_F(Balancing, ABalancedPoolUnderEvenLoadMovesNothing) {
  start(4);
  add_server("large", {.capacity_pages = 1U << 21U});
  run_for(100ms);
  for (const uint64_t pages : {1'000'000, 3, 70'000}) create(std::to_string(pages), pages);
  accesses_per_page = 0.1;
  expect_rest();
}

TEST_F(Balancing, CanBeTurnedOffPausedAndRunOnce) {
  start(3);
  create("r", 100'000);
  admin({{"command", "rebalance"}, {"enabled", false}});
  add_server("new");
  kill_leader();
  expect_rest();
  copying = false;
  EXPECT_EQ(admin({{"command", "rebalance"}, {"now", true}})["rebalance"]["active"], true);
  run_until([&] { return !table().moves().empty(); }, 100ms);
  admin({{"command", "rebalance"}, {"paused", true}});
  EXPECT_TRUE(table().moves().empty());
  copying = true;
  admin({{"command", "rebalance"}, {"paused", false}, {"now", true}});
  run_until([&] { return status()["rebalance"]["active"] == false; });
  EXPECT_EQ(outside_band(), std::pair(0.0, 0.0));
}

TEST_F(Balancing, GoesOnWhileADrainIsBlocked) {
  start(6);
  create("r", 100'000);
  for (const char* name : {"s1", "s2"}) set_state(name, FakeShard::State::kPaused);
  run_for(5s);
  ASSERT_EQ(admin({{"command", "drain"}, {"server", "s0"}})["ok"], true);
  run_for(5s);
  add_server("new");
  run_for(20s);
  ASSERT_GT(server("s0").usage.copies, 0) << "pages that await s1 and s2 cannot leave";
  EXPECT_GT(server("new").usage.copies, 0.9 * server("s3").usage.copies);
}

TEST_F(Balancing, HotPagesLeaveAnOverloadedServerAndReturnWhenTheyCool) {
  settings.pin_time = 30s;
  start(4);
  create("r", 100'000);
  const size_t runs = table().runs().size();
  accesses_per_page = 0.1;
  heat_pages(8, 1000);
  run_for(8s);
  EXPECT_EQ(copies_moved, 0);
  run_for(15s);
  EXPECT_LT(load_of("s0"), 1.3 * 18'000 / 4);
  EXPECT_LE(copies_moved, 8);
  expect_rest();
  hot_pages.clear();
  run_until([&] { return table().runs().size() == runs; });
}

TEST_F(Balancing, HotPagesDoNotGoToOvercommittedServersThatAreNearlyFull) {
  start(4, {.capacity_pages = 52'000, .overcommit = true});
  create("r", 100'000);
  written = {all_runs().front().range.first, all_runs().back().range.end};
  heat_pages(8, 1000);
  create("unwritten", 100'000);
  accesses_per_page = 0.05;
  run_for(30s);
  EXPECT_EQ(copies_moved, 0);
}

TEST_F(Balancing, OtherPagesLeaveAHotShardThoughItsServerHasCoresToSpare) {
  start(4, {.shards = 8});
  create("r", 1'000'000);
  accesses_per_page = 0.032;  // 1,000 for each shard.
  heat_pages(1, 2000);
  const PageKey hot = hot_pages.begin()->first;
  const auto pages_beside = [&] {
    uint64_t pages = 0;
    for (const auto& [range, run] : all_runs()) {
      if (run.primary == table().runs().find(hot)->value.primary) pages += range.size();
    }
    return pages;
  };
  const uint64_t before = pages_beside();
  run_for(8s);
  ASSERT_LT(load_of("s0"), 1.3 * 34'000 / 4);
  run_for(60s);
  EXPECT_LT(pages_beside(), before / 4);
  expect_rest();
}

class AnyMoveSize : public Balancing, public testing::WithParamInterface<uint32_t> {};
INSTANTIATE_TEST_SUITE_P(Pages, AnyMoveSize, testing::Values(Settings{}.move_range_pages, 50));

TEST_P(AnyMoveSize, APageTooHotForAnyServerStaysAndTheRestMakesWay) {
  settings.move_range_pages = GetParam();
  start(4);
  create("r", 100'000);
  accesses_per_page = 0.1;
  heat_pages(1, 5000);
  run_for(60s);
  EXPECT_EQ(name_of(table().runs().find(hot_pages.begin()->first)->value.primary), "s0");
  EXPECT_LT(load_of("s0"), 5500);
  EXPECT_EQ(outside_band(), std::pair(0.0, 0.0));
  expect_rest();
}

TEST_F(Balancing, APageMovedByHandIsLeftAloneForTenMinutes) {
  start(3);
  create("r", 4096);
  const Json before = admin({{"command", "locate"}, {"region", "r"}, {"page", 7}});
  Json move{{"command", "move"}, {"region", "r"}, {"page", 7}, {"to", before["backup"]}};
  EXPECT_EQ(admin(move)["code"], "refused");
  for (const char* name : {"s0", "s1", "s2"}) {
    if (before["primary"] != name && before["backup"] != name) move["to"] = name;
  }
  run_until([&] { return admin(move)["done"] == true; });
  const auto primary = [&] {
    return name_of(table().runs().find(page_key(table().totals().newest_region, 7))->value.primary);
  };
  kill_leader();
  run_for(590s);
  EXPECT_EQ(primary(), move["to"]);
  run_until([&] { return primary() == before["primary"]; });
  EXPECT_TRUE(table().pins().empty());
}

TEST_F(Balancing, AnExtentThatTakesSeveralMovesIsMovedWhole) {
  settings.move_range_pages = 1000;
  settings.pin_time = 5s;
  start(4);
  create("r", 1'000'000);
  const size_t runs = table().runs().size();
  add_server("new");
  expect_evens_out();
  EXPECT_EQ(table().runs().size(), runs);
}

/// Pools so small that a few pages put a server outside the band, and extents that are in pieces.
class AnySmallPool : public Balancing, public testing::WithParamInterface<uint64_t> {
 protected:
  uint64_t draw(uint64_t least, uint64_t most) { return least + random_() % (most - least + 1); }

 private:
  std::mt19937_64 random_{GetParam()};
};

TEST_P(AnySmallPool, ComesToRest) {
  settings.pin_time = 300ms;
  settings.rebalance_delay = 200ms;
  settings.move_range_pages = 1U << draw(0, 5);
  const uint64_t servers = draw(3, 4);
  const uint64_t pages = draw(20, 400);
  start(servers);
  create("r", pages);
  for (uint64_t left = draw(1, 12); left > 0; --left) {
    const std::string to = "s" + std::to_string(draw(0, servers - 1));
    admin({{"command", "move"}, {"region", "r"}, {"page", draw(0, pages - 1)}, {"to", to}});
  }
  add_server("new");
  run_for(20s);
  const uint64_t moved = copies_moved;
  run_for(3s);
  EXPECT_EQ(copies_moved, moved);
}

INSTANTIATE_TEST_SUITE_P(Seeds, AnySmallPool, testing::Range<uint64_t>(0, 300));

}  // namespace
}  // namespace pagepool
