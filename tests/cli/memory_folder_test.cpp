#include <csignal>

#include "runtime/own_clock.h"
#include "tests/cli/outcomes.h"

namespace pagepool {
namespace {

class ServersMemory : public testing::Test {
 protected:
  /// Starts s0 again by hand, and waits for it to end.
  [[nodiscard]] Finished second_s0(const Words& options = {}) const {
    Words words{"server", "--name", "s0", "--zone", "s0", "--memory", "64MiB", "--listen", address};
    words.insert(words.end(), options.begin(), options.end());
    return pool.run(words);
  }

  [[nodiscard]] nlohmann::json s0() const {
    const nlohmann::json servers = pool.status().at("servers");
    return *std::ranges::find_if(servers, [](const auto& server) { return server.at("name") == "s0"; });
  }

  void crash_s0() const {
    ASSERT_EQ(kill(pool.pid("s0"), SIGKILL), 0);
    ASSERT_TRUE(eventually([&] { return s0().at("state") == "down"; }));
  }

  const LocalPool pool{{"--servers", "3", "--memory", "64MiB", "--shards", "2", "--directories", "1"}};
  const std::string address = s0().at("address");
};

TEST_F(ServersMemory, IsGivenBackWhenOneIsDrainedOrDeclaredDeadOrThePoolIsDiscarded) {
  crash_s0();
  for (const char* server : {"s0", "s1", "s2"})
    EXPECT_EQ(status(pool.memory_of(server)).permissions(), std::filesystem::perms::owner_all);

  pool.json({"declare-dead", "s0", "--yes"});
  EXPECT_FALSE(exists(pool.memory_of("s0")));
  pool.signal("s1", SIGTERM);
  EXPECT_TRUE(eventually([&] { return !exists(pool.memory_of("s1")); }));
  EXPECT_TRUE(exists(pool.memory_of("s2")));
  pool.json({"down", "--dir", pool.dir()});
  EXPECT_FALSE(exists(pool.memory_of("s2")));
}

TEST_F(ServersMemory, ServesNoPageIfItWasPutBackFromACopy) {
  crash_s0();
  const TemporaryFolder spare;
  copy(pool.memory_of("s0"), spare / "copy");
  copy(spare / "copy", pool.memory_of("s0"),
       std::filesystem::copy_options::overwrite_existing | std::filesystem::copy_options::recursive);
  pool.json({"up", "--dir", pool.dir(), "--restart", "s0"});
  EXPECT_TRUE(eventually([&] { return pool.log("s0").find("put back from a copy") != std::string::npos; }));
}

TEST_F(ServersMemory, IsRefusedToOtherShardsEvenIfEmptyAndIsLeftAsItWas) {
  crash_s0();
  for (const char* shards : {"1", "3"})
    EXPECT_TRUE(fails_with(second_s0({"--shards", shards}), Exit::kUsage, "--shards 2"));
  pool.json({"up", "--dir", pool.dir(), "--restart", "s0"});
}

TEST_F(ServersMemory, OutlastsAStartWithNoZoneWhichOnlyBareMetalAllows) {
  crash_s0();
  Child server(
      pool.command({"server", "--name", "s0", "--memory", "64MiB", "--shards", "2", "--listen", address}));
  if (may_be_virtual()) {
    EXPECT_TRUE(fails_with(server.wait(), Exit::kFailed, "Give it --zone"));
    EXPECT_FALSE(is_empty(pool.memory_of("s0")));
    pool.json({"up", "--dir", pool.dir(), "--restart", "s0"});
  }
  EXPECT_TRUE(eventually([&] { return s0().at("state") == "up"; }));
}

TEST_F(ServersMemory, IsRefusedIfInUseOrOpenToOthersOrNotOnATmpfs) {
  EXPECT_TRUE(fails_with(second_s0(), Exit::kFailed, "in use by another process"));
  EXPECT_TRUE(fails_with(second_s0({"--memory-dir", "/proc"}), Exit::kUsage, "must be a tmpfs"));
  crash_s0();
  permissions(pool.memory_of("s0"), std::filesystem::perms::all);
  EXPECT_TRUE(fails_with(second_s0(), Exit::kUsage, "not this user's alone"));
}

}  // namespace
}  // namespace pagepool
