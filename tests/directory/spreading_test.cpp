// Where copies go in a pool that is not even: by its zones, by a server that lags, or by what is written.
#include "tests/directory/stage.h"

namespace pagepool {
namespace {

class Spreading : public Stage {
 protected:
  void SetUp() override { settings.move_slice_pages = 1U << 18U; }

  void rebalance() {
    admin({{"command", "rebalance"}, {"now", true}});
    run_until([&] { return status()["rebalance"]["active"] == false; }, 60s);
    const uint64_t moved = copies_moved;
    run_for(15s);
    EXPECT_EQ(copies_moved, moved);
  }

  /// The part of a new region that has a copy on the server `name`.
  double share_of_new_region(const std::string& name, uint64_t pages) {
    const uint64_t before = server(name).usage.copies;
    EXPECT_EQ(create("new", pages).status, Status::ok);
    return static_cast<double>(server(name).usage.copies - before) / static_cast<double>(pages);
  }

  uint64_t most_written() {
    uint64_t most = 0;
    for (const FakeShard& one : shards) most = std::max(most, one.report.pages_held);
    return most;
  }
};

TEST_F(Spreading, ARegionThatWouldFitWithAnEvictedServerIsUnavailable) {
  start(2);
  create("r", 64);
  set_state("s0", FakeShard::State::kPaused);
  run_until([&] { return server("s0").members.empty(); });
  EXPECT_EQ(create("more", 1).status, Status::unavailable);
  EXPECT_EQ(create("huge", 1U << 21U).status, Status::no_space);
  set_state("s0", FakeShard::State::kRunning);
  run_until_whole();
  EXPECT_EQ(create("more", 1).status, Status::ok);
}

TEST_F(Spreading, SoIsOneThatNeedsTwoServersWhichACutKeepsApart) {
  start(2);
  create("r", 64);
  shard("s0").cannot_hear = {"s1"};
  run_until([&] { return evictions() > 0; });
  shard("s0").cannot_hear = {};
  run_for(1s);
  ASSERT_TRUE(server("s0").is_complete() && server("s1").is_complete());
  EXPECT_EQ(create("more", 1).status, Status::unavailable);
  EXPECT_EQ(create("huge", 1U << 21U).status, Status::no_space);
}

TEST_F(Spreading, AServerThatJoinsTheLargerOfTwoZonesGetsItsShareOfThatZone) {
  start(4);
  for (const char* name : {"b0", "b1"}) add_server(name, {.zone = "b"});
  run_for(1s);
  create("r", 1'000'000);
  add_server("new");
  run_for(1s);
  rebalance();
  for (const char* name : {"s0", "s1", "s2", "s3", "new"})
    EXPECT_NEAR(server(name).usage.copies, 200'000, 10'000) << name;
  EXPECT_LE(copies_moved, 220'000);
  EXPECT_EQ(status()["pages_in_one_zone"], 0);
}

TEST_F(Spreading, AnEmptyServerGetsLittleMoreThanItsShareOfANewRegion) {
  start(7);
  create("r", 65'536);
  add_server("empty");
  run_for(1s);
  EXPECT_NEAR(share_of_new_region("empty", 12'288), 0.3, 0.05);
}

TEST_F(Spreading, AnEmptyServerOfTheSmallerZoneGetsItsShareOfThatZone) {
  start(6);
  add_server("b0", {.zone = "b"});
  run_for(1s);
  create("r", 65'536);
  add_server("empty", {.zone = "b"});
  run_for(1s);
  EXPECT_NEAR(share_of_new_region("empty", 12'288), 0.6, 0.1);
  EXPECT_EQ(status()["pages_in_one_zone"], 0);
}

TEST_F(Spreading, ANewRegionLeavesAReplacementTheRoomThatItNeeds) {
  start(6, {.capacity_pages = 10'000});
  create("r", 12'000);
  add_server("spare", {.capacity_pages = server("s0").usage.copies + 100});
  run_for(1s);
  copying = false;
  ASSERT_EQ(admin({{"command", "drain"}, {"server", "s0"}, {"replacement", "spare"}})["ok"], true);
  ASSERT_EQ(create("new", 6000).status, Status::ok);
  copying = true;
  run_until([&] { return server("s0").usage.copies == 0; });
}

TEST_F(Spreading, RebalancingDoesNotFillAnOvercommittedServerWithWrittenPages) {
  const ServerOptions options{.capacity_pages = 16'384, .overcommit = true};
  start(4, options);
  create("r", 131'072);
  written = {all_runs().front().range.first, all_runs().front().range.first + 23'000};
  add_server("new", options);
  run_for(1s);
  const uint64_t before = most_written();
  rebalance();
  EXPECT_LE(most_written(), before);
  EXPECT_GT(shard("new").report.pages_held, before / 2);
}

TEST_F(Spreading, WrittenPagesLeaveAnOvercommittedServerThatIsNearlyFull) {
  const ServerOptions options{.capacity_pages = 16'384, .overcommit = true};
  start(2, options);
  create("r", 65'536);
  written = {all_runs().front().range.first, all_runs().front().range.first + 16'000};
  for (const char* name : {"t0", "t1"}) add_server(name, options);
  run_for(1s);
  // All four have then reserved as much, and only the first two have written pages.
  ASSERT_EQ(create("unwritten", 4'000'000).status, Status::ok);
  rebalance();
  for (const FakeShard& one : shards)
    EXPECT_LE(one.report.pages_held, 0.9 * one.join.profile.capacity_pages) << one.join.profile.server;
}

TEST_F(Spreading, TheTimeLeftOfADrainLeavesUnwrittenPagesOutOfItsSpeed) {
  settings.move_slice_pages = 32;
  start(4);
  create("r", 65'536);
  written = {};
  run_for(1s);
  admin({{"command", "drain"}, {"server", "s0"}});
  const uint64_t copies = server("s0").usage.copies;
  run_until([&] { return server("s0").usage.copies < copies * 3 / 4; });
  // Only unwritten pages have left so far, and all the rest are written.
  copying = false;
  written = kEverything;
  const ShardId sender = table().moves().entries(kEverything).at(0).value.sender;
  for (int tenth = 0; tenth < 10; ++tenth) {
    shard(name_of(sender)).pages_sent += 10;
    run_for(100ms);
  }
  const Json told = status_of("s0");
  EXPECT_NEAR(told["drain"]["seconds_left"].get<double>() / (told["pages_held"].get<double>() / 100), 1, 0.3);
}

}  // namespace
}  // namespace pagepool
