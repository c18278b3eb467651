#include <fcntl.h>
#include <sys/stat.h>

#include "tests/operations/busy_pool.h"

namespace pagepool {
namespace {

/// Two partners are killed, and started again after their counterfoils have been touched.
class TouchedMemory : public testing::Test {
 protected:
  void SetUp() override {
    pool.json({"bench", "--region", "kept", "--size", "1MiB", "--fill-only", "--timeout", "60s"});
    pool.json({"get", "kept", files / "before"});
    for (const char* server : kServers) ASSERT_EQ(kill(pool.pid(server), SIGKILL), 0);
    for (const char* server : kServers) ASSERT_TRUE(exits(pool, server));
    for (const char* server : kServers) touch_and_start(server, nullptr);
    for (const std::string server : kServers) {
      const std::string event = server + " has started without its latest memory";
      ASSERT_TRUE(eventually([&] { return pool.run({"events"}).out.find(event) != std::string::npos; }));
    }
  }

  void touch_and_start(const std::string& server, const timespec* times) const {
    ASSERT_EQ(utimensat(AT_FDCWD, (pool.memory_of(server) / "counterfoils").c_str(), times, 0), 0);
    pool.json({"up", "--dir", pool.dir(), "--restart", server, "--timeout", "0"});
  }

  static constexpr std::array kServers{"s0", "s1"};
  const TemporaryFolder files;
  const LocalPool pool{{"--servers", "2", "--memory", "32MiB", "--shards", "2", "--directories", "1"}};
};

TEST_F(TouchedMemory, OutlastsASignalAndServesOnceItHasItsTimeAgain) {
  for (const char* server : kServers) pool.signal(server, SIGTERM);
  for (const char* server : kServers) ASSERT_TRUE(exits(pool, server));
  for (const char* server : kServers) {
    const std::string advice = "touch -m -d @";
    const std::string log = pool.log(server);
    ASSERT_THAT(log, testing::HasSubstr(advice));
    const std::string time = log.substr(log.find(advice) + advice.size());
    const timespec written{std::stol(time), std::stol(time.substr(time.find('.') + 1))};
    touch_and_start(server, std::array{written, written}.data());
  }
  ASSERT_TRUE(eventually([&] { return pool.run({"status", "--check"}).code == 0; }));
  pool.json({"get", "kept", files / "after"});
  EXPECT_TRUE(file_contents(files / "after") == file_contents(files / "before"));
}

TEST_F(TouchedMemory, IsNamedByAStartThatRunsOutOfTime) {
  pool.signal("s0", SIGTERM);
  ASSERT_TRUE(exits(pool, "s0"));
  const Words start{"up", "--dir", pool.dir(), "--restart", "s0", "--timeout", "1s"};
  EXPECT_THAT(pool.run(start), FailsWith(3, "pagepool declare-dead s0"));
}

TEST_F(TouchedMemory, IsWipedAndUsedAgainOnceAnOperatorGivesItUp) {
  for (const char* server : kServers)
    ASSERT_TRUE(eventually([&] { return pool.run({"declare-dead", server, "--yes"}).code == 0; }));
  EXPECT_EQ(pool.status().at("pages_lost"), 256);
  ASSERT_TRUE(eventually([&] { return pool.run({"region", "drop", "kept", "--yes"}).code == 0; }));
  const auto is_up = [](const nlohmann::json& server) { return server.at("state") == "up"; };
  ASSERT_TRUE(eventually([&] { return std::ranges::count_if(pool.status().at("servers"), is_up) == 2; }));
  pool.json({"bench", "--region", "next", "--size", "1MiB", "--fill-only", "--timeout", "60s"});
}

TEST(StopWithOneCopy, NeedsConsent) {
  const LocalPool pool{{"--servers", "2", "--memory", "32MiB", "--directories", "1"}, "/var/tmp"};
  pool.json({"bench", "--region", "kept", "--size", "1MiB", "--fill-only", "--timeout", "60s"});
  pool.signal("s0", SIGKILL);
  ASSERT_TRUE(eventually([&] { return pool.run({"declare-dead", "s0"}).code == 0; }));
  EXPECT_THAT(pool.run({"stop"}), FailsWith(1, "--yes"));
  EXPECT_EQ(pool.status().at("stop"), nullptr);
  EXPECT_THAT(pool.run({"stop", "--yes"}).out, testing::HasSubstr("may be switched off"));
}

}  // namespace
}  // namespace pagepool
