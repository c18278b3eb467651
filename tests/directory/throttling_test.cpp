// Servers that say that they are denied CPU time.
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

}  // namespace
}  // namespace pagepool
