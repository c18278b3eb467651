#include "runtime/own_clock.h"
#include "tests/operations/busy_pool.h"

namespace pagepool {
namespace {

/// The parameter is `bare_metal`, which says only that no hypervisor hides.
class DoubtedMemory : public testing::TestWithParam<bool> {};

TEST_P(DoubtedMemory, IsServedAsTheLastCopyOnlyOnBareMetalOrAtAnOperatorsWord) {
  const TemporaryFolder files;
  const LocalPool pool{{"--servers", "2", "--memory", "32MiB", "--shards", "2", "--directories", "1"}};
  if (GetParam()) pool.json({"settings", "--set", "bare_metal=true"});
  pool.json({"bench", "--region", "kept", "--size", "1MiB", "--fill-only", "--timeout", "60s"});
  pool.json({"get", "kept", files / "before"});
  // Neither may hear of its eviction.
  for (const char* server : {"d0", "s0", "s1"}) pool.signal(server, SIGSTOP);
  for (const char* server : {"s0", "s1"}) ASSERT_EQ(kill(pool.pid(server), SIGKILL), 0);
  for (const char* server : {"s0", "s1"}) ASSERT_TRUE(exits(pool, server));
  pool.signal("d0", SIGCONT);
  std::filesystem::remove_all(pool.memory_of("s1"));
  ASSERT_TRUE(eventually([&] { return pool.run({"declare-dead", "s1", "--yes"}).code == 0; }));
  EXPECT_THAT(pool.run({"declare-current", "s1"}), FailsWith(1, "start it with its memory"));
  for (const char* server : {"s0", "s1"})
    pool.json({"up", "--dir", pool.dir(), "--restart", server, "--timeout", "0"});

  if (!GetParam() || may_be_virtual()) {
    ASSERT_TRUE(eventually([&] { return pool.status().at("doubted_servers") == nlohmann::json{"s0"}; }));
    EXPECT_EQ(pool.status().at("pages_unavailable"), 256);
    EXPECT_THAT(pool.run({"status"}).out, testing::HasSubstr("pagepool declare-current"));
    ASSERT_TRUE(eventually([&] { return pool.run({"declare-current", "s0"}).code == 0; }));
  }
  ASSERT_TRUE(eventually([&] { return pool.run({"status", "--check"}).code == 0; }));
  pool.json({"get", "kept", files / "after"});
  EXPECT_TRUE(file_contents(files / "after") == file_contents(files / "before"));
}

INSTANTIATE_TEST_SUITE_P(BareMetal, DoubtedMemory, testing::Bool());

}  // namespace
}  // namespace pagepool
