// Servers that say that they are denied CPU time, or that their ports are full.
#include "tests/directory/stage.h"

namespace pagepool {
namespace {

class Throttled : public Stage {
 protected:
  static constexpr CpuShares kUsual{.used = 60, .denied = 2};
  static constexpr CpuShares kHalf{.used = 50, .denied = 50};

  void begin(size_t servers) {
    settings.rebalance_delay = 1s;
    start(servers, {.capacity_pages = 1U << 16U});
    ASSERT_EQ(create("r", 1U << 16U).status, Status::ok);
    for (FakeShard& each : shards) each.cpu = kUsual;
    run_for(5s);
  }

  bool is_throttled(const std::string& name) { return status_of(name)["throttled"]; }
  uint64_t primaries(const std::string& name) { return server(name).usage.primaries; }
};

TEST_F(Throttled, AServerHandsOverItsPrimariesAtOnceAndKeepsItsCopies) {
  begin(5);
  admin({{"command", "rebalance"}, {"enabled", false}});
  const uint64_t copies = server("s0").usage.copies;
  ASSERT_GT(primaries("s0"), 0);
  shard("s0").cpu = kHalf;
  run_until([&] { return primaries("s0") == 0; }, 4 * settings.heartbeat);
  EXPECT_TRUE(is_throttled("s0"));
  EXPECT_FALSE(is_throttled("s1"));
  run_for(30s);
  EXPECT_EQ(server("s0").usage.copies, copies);
  EXPECT_EQ(evictions(), 0);
}

TEST_F(Throttled, ItTakesNoneBackUntilItIsWellAndEachRelapseDoublesTheWait) {
  begin(5);
  for (const Duration probation : {10s, 20s}) {
    shard("s0").cpu = kHalf;
    run_until([&] { return primaries("s0") == 0; });
    shard("s0").cpu = {.used = 5, .denied = 50};
    run_for(1min);
    shard("s0").cpu = {.used = 5};
    EXPECT_GT(run_until([&] { return primaries("s0") > 0; }), probation);
    EXPECT_FALSE(is_throttled("s0"));
  }
}

TEST_F(Throttled, SeveralHandOverTogetherAndNotToEachOther) {
  begin(10);
  const std::set<std::string> throttled{"s0", "s1", "s2"};
  for (const std::string& name : throttled) shard(name).cpu = kHalf;
  run_for(4 * settings.heartbeat);
  for (const auto& [range, run] : all_runs())
    EXPECT_TRUE(!throttled.contains(name_of(run.primary)) || throttled.contains(name_of(run.backup)));
  const uint64_t index = table().totals().index;
  run_for(5s);
  EXPECT_EQ(table().totals().index, index);
}

TEST_F(Throttled, NoneIsWhereAllAreShortOfCpu) {
  begin(5);
  for (FakeShard& each : shards) each.cpu = {.used = 50, .denied = 20};
  shard("s0").cpu = kHalf;
  run_for(5s);
  EXPECT_FALSE(is_throttled("s0"));
}

TEST_F(Throttled, OneThatWaitsForACoreBecauseItHasTheMostWorkIsNot) {
  begin(5);
  for (FakeShard& each : shards) each.cpu = {.used = 10, .denied = 2};
  shard("s0").cpu = kHalf;
  run_for(5s);
  EXPECT_FALSE(is_throttled("s0"));
}

TEST_F(Throttled, OneThatHasTimeToSpareIsOnlyIfItsLackLastsAndThenStaysSo) {
  begin(5);
  for (FakeShard& each : shards) each.cpu = {.used = 10};
  const auto hover = [&](int times, Duration above) {
    for (; times > 0; --times) {
      shard("s0").cpu = {.used = 10, .denied = 35};
      run_for(above);
      shard("s0").cpu = {.used = 10, .denied = 20};
      run_for(15s);
    }
  };
  const uint64_t index = table().totals().index;
  hover(3, 2s);
  EXPECT_EQ(table().totals().index, index);
  hover(1, 6s);
  EXPECT_TRUE(is_throttled("s0"));
  EXPECT_EQ(primaries("s0"), 0);
}

TEST_F(Throttled, ItHandsOverInTheUsualSlices) {
  settings.move_slice_pages = 16;
  begin(5);
  copying = false;
  shard("s0").cpu = kHalf;
  run_until([&] { return !table().moves().empty(); });
  for (const auto& [range, run] : all_runs()) EXPECT_LE(run.slice, 16);
}

TEST_F(Throttled, ItKeepsAPageThatIsMovedThereByHand) {
  begin(5);
  shard("s0").cpu = kHalf;
  run_until([&] { return primaries("s0") == 0; });
  const auto runs = all_runs();
  const auto other =
      std::ranges::find_if(runs, [&](const auto& run) { return name_of(run.value.backup) != "s0"; });
  const PageKey key = other->range.first;
  ASSERT_EQ(admin({{"command", "move"}, {"region", "r"}, {"page", page_of(key)}, {"to", "s0"}})["ok"], true);
  run_for(5s);
  EXPECT_EQ(name_of(table().runs().find(key)->value.primary), "s0");
  EXPECT_EQ(primaries("s0"), 1);
}

/// Each copy brings its server as many messages, and a port carries only so many.
class SlowPorts : public Throttled {
 protected:
  void SetUp() override {
    accesses_per_page = 1;
    begin(8);
    usual_ = server("s7").usage.copies;
  }

  /// With `waits`, clients wait for each answer, so the slowest server sets the pace of all.
  void serve(Duration span, bool waits = false) {
    for (const Instant end = now + span; now < end; run_for(250ms)) {
      const auto fill_of = [&](const std::string& name) {
        return share(name) / (capacity.contains(name) ? capacity.at(name) : 2);
      };
      double pace = 1;
      for (const auto& [name, most] : capacity) pace = waits ? std::min(pace, 1 / fill_of(name)) : 1;
      for (FakeShard& each : shards) {
        const std::string& name = each.join.profile.server;
        const double fill = pace * fill_of(name);
        each.messages = static_cast<uint64_t>(1e4 * pace * share(name) / std::max(fill, 1.0));
        each.report.carried = 1000 * each.messages;
        each.queue = fill > 0.999 || far.contains(name) ? 20ms : 1ms;
      }
    }
  }
  /// Of the copies that each had at first.
  double share(const std::string& name) {
    return static_cast<double>(server(name).usage.copies) / static_cast<double>(usual_);
  }

  std::map<std::string, double> capacity;  ///< Likewise.
  std::set<std::string> far;               ///< Their heartbeats wait whatever they carry.

 private:
  uint64_t usual_ = 0;
};

TEST_F(SlowPorts, LoseJustEnoughPagesAndAreNotFilledAgain) {
  capacity = {{"s0", 0.6}, {"s1", 0.6}};
  for (int second = 0; second < 60; ++second) {
    serve(1s);
    ASSERT_EQ(table().damaged_pages(), 0);
  }
  ASSERT_EQ(create("later", 1U << 14U).status, Status::ok);
  serve(1min);
  for (const char* name : {"s0", "s1"}) {
    EXPECT_TRUE(is_throttled(name));
    EXPECT_NEAR(share(name), 0.5, 0.1);
  }
  EXPECT_EQ(evictions(), 0);

  capacity.clear();
  serve(settings.pin_time);
  EXPECT_FALSE(is_throttled("s0"));
  EXPECT_GT(share("s0"), 1);
}

TEST_F(SlowPorts, AreFoundThoughTheyHoldAllOthersToTheirPace) {
  capacity = {{"s0", 0.3}};
  serve(1min, true);
  EXPECT_TRUE(is_throttled("s0"));
  EXPECT_NEAR(share("s0"), 0.25, 0.05);
}

TEST_F(SlowPorts, EqualOnesAtTheirPeakCostOneServerAFewPages) {
  for (const FakeShard& each : shards) capacity[each.join.profile.server] = 0.5;
  capacity["s0"] = 0.48;
  capacity["s1"] = 0.49;
  serve(1min, true);
  for (const auto& [name, most] : capacity) {
    EXPECT_FALSE(is_throttled(name));
    EXPECT_GT(share(name), name == "s0" ? 0.85 : 0.95) << name;
  }
}

TEST_F(SlowPorts, NothingIsMovedOnTrialWhileRebalancingIsOff) {
  admin({{"command", "rebalance"}, {"enabled", false}});
  far = {"s0"};
  const uint64_t index = table().totals().index;
  serve(20s);
  EXPECT_EQ(table().totals().index, index);
}

TEST_F(SlowPorts, ADrainHasTheLastWordOnTheirCopies) {
  capacity = {{"s0", 0.6}};
  copying = false;
  serve(5s);
  ASSERT_GT(server("s0").usage.leaving, 0);
  add_server("new", {.capacity_pages = 1U << 16U});
  run_for(1s);
  ASSERT_EQ(admin({{"command", "drain"}, {"server", "s0"}, {"replacement", "new"}})["ok"], true);
  kill("new");
  run_for(15s);
  const uint64_t index = table().totals().index;
  run_for(1s);
  EXPECT_EQ(table().totals().index, index) << "the blocked drain cancels what the relief starts";
}

TEST_F(SlowPorts, AServerThatLacksCpuTimeLosesCopiesTooWhileItIsLate) {
  shard("s0").cpu = kHalf;
  shard("s0").work_in_a_second = 900ms;
  capacity = {{"s0", 0.6}};
  serve(30s);
  EXPECT_EQ(primaries("s0"), 0);
  EXPECT_NEAR(share("s0"), 0.5, 0.1);

  shard("s0").cpu = kUsual;
  capacity.clear();
  serve(30s);
  EXPECT_FALSE(is_throttled("s0"));
  EXPECT_GT(share("s0"), 0.9);
}

TEST_F(SlowPorts, ADelayThatIsNoQueueDoesNotEmptyAServer) {
  far = {"s0"};
  serve(2min);
  EXPECT_FALSE(is_throttled("s0"));
  EXPECT_GT(share("s0"), 0.7);
}

TEST_F(SlowPorts, AThreadThatIsBusyIsNotOne) {
  capacity = {{"s0", 0.6}};
  shard("s0").work_in_a_second = 900ms;
  serve(30s);
  EXPECT_GT(share("s0"), 0.95);
}

}  // namespace
}  // namespace pagepool
