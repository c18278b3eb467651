#include "tests/operations/busy_pool.h"

namespace pagepool {
namespace {

using testing::ContainsRegex;
using testing::HasSubstr;

void set(const LocalPool& pool, const Words& assignments) {
  Words words{"settings"};
  for (const std::string& assignment : assignments) words.insert(words.end(), {"--set", assignment});
  pool.json(words);
}

TEST(PoolSettings, ChangeDuringADrainWithNoFailedAccess) {
  const BusyPool pool;
  pool.json({"drain", "s0", "--rate", "4MB/s"});
  ASSERT_TRUE(is_mid_drain(pool, "s0"));
  set(pool, {"host_lease=3s", "read_lease=0s", "move_slice_pages=8", "silence=1s"});
  set(pool, {"heartbeat=200ms", "clock_drift_percent=25", "move_range_pages=64"});
  set(pool, {"host_lease=20s", "read_lease=100ms", "heartbeat=50ms"});
  pool.json({"drain", "s0", "--wait"});
  EXPECT_EQ(pool.status().at("evictions"), 0);
  EXPECT_THAT(pool.run({"settings"}).out, ContainsRegex("host_lease +20s +5s"));
  EXPECT_THAT(pool.run({"events", "--kind", "settings"}).out, HasSubstr("read_lease goes from 25ms to 0s"));
}

TEST(PoolSettings, AServerWhoseFileIsOutOfDateStillJoins) {
  const LocalPool pool({"--servers", "2", "--memory", "128MiB", "--set", "host_lease=4s"});
  set(pool, {"host_lease = 7s"});
  pool.add_server();
  EXPECT_THAT(pool.run({"settings"}).out, ContainsRegex("host_lease +7s +5s +.your file's 4s has no effect"));
  EXPECT_THAT(pool.run({"events"}).out, HasSubstr("s2 is joining; its file has host_lease 4s where"));
}

TEST(PoolSettings, TheCheckWaitsForThePoolsHeartbeatAndNotTheFiles) {
  const LocalPool pool({"--servers", "2", "--memory", "128MiB", "--directories", "1"});
  pool.json({"region", "create", "data", "--size", "1MiB"});
  set(pool, {"silence=8s"});
  set(pool, {"heartbeat=2s"});
  EXPECT_EQ(pool.run({"status", "--check"}).code, 0);
}

TEST(PoolSettings, MistakesAreNamed) {
  const LocalPool pool({"--servers", "2", "--memory", "128MiB"});
  const auto attempt = [&](const char* assignment) { return pool.run({"settings", "--set", assignment}); };
  EXPECT_THAT(attempt("host_leese=1s"), FailsWith(2, "Did you mean 'host_lease'"));
  EXPECT_THAT(attempt("host_lease"), FailsWith(2, "expected NAME=VALUE"));
  EXPECT_THAT(attempt("busy_poll=0s"), FailsWith(2, "from its own file"));
  EXPECT_THAT(attempt("host_lease=5ms"), FailsWith(1, "running programs would lose it"));
  EXPECT_THAT(pool.run({"settings", "--set", "pin_time=1s", "--set", "pin_time=2s"}), FailsWith(2, "twice"));
}

}  // namespace
}  // namespace pagepool
