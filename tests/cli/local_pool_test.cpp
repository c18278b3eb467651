#include <fcntl.h>
#include <sys/file.h>

#include <csignal>
#include <future>

#include "cli/local/process.h"
#include "tests/cli/outcomes.h"

namespace pagepool {
namespace {

const Words kSmall{"--servers", "2", "--memory", "64MiB", "--directories", "1"};

/// A zombie has ended too: whether it is reaped is up to init.
bool has_ended(pid_t pid) {
  const std::string state = file_contents("/proc/" + std::to_string(pid) + "/stat");
  return state.empty() || state.find(") Z ") != std::string::npos;
}

size_t servers_up(const LocalPool& pool) {
  const nlohmann::json servers = pool.status().at("servers");
  return std::count_if(servers.begin(), servers.end(),
                       [](const nlohmann::json& server) { return server.at("state") == "up"; });
}

TEST(Up, ReturnsAReadyPoolThatDownEndsEvenWhileStopped) {
  const LocalPool pool;
  EXPECT_EQ(servers_up(pool), 4);
  EXPECT_EQ(std::filesystem::status(pool.config()).permissions(), std::filesystem::perms{0600});
  EXPECT_TRUE(fails_with(pool.run({"up", "--dir", pool.dir()}), Exit::kFailed, "a pool is running"));
  std::vector<pid_t> pids;
  for (const char* name : {"s0", "s3", "d0", "d2", "etcd0", "etcd2"}) pids.push_back(pool.pid(name));
  pool.signal("s0", SIGSTOP);

  EXPECT_EQ(pool.json({"down", "--dir", pool.dir()}).at("stopped"), 10);
  EXPECT_THAT(pids, testing::Each(testing::Truly(has_ended)));
  for (const auto& entry : std::filesystem::directory_iterator(pool.dir()))
    EXPECT_EQ(entry.path().extension(), ".log");
  EXPECT_EQ(pool.json({"down", "--dir", pool.dir()}).at("stopped"), 0);
}

TEST(Up, OneWhoMayOnlyReadTheFolderCannotHoldUpDown) {
  const TemporaryFolder folder;
  std::future<Finished> down;
  const Descriptor reader = open_file(folder.path(), O_RDONLY | O_DIRECTORY);
  ASSERT_EQ(flock(reader.get(), LOCK_SH), 0);
  down = std::async(std::launch::async, [&] { return run_pagepool({"down", "--dir", folder.path()}); });
  ASSERT_EQ(down.wait_for(60s), std::future_status::ready);
  EXPECT_EQ(down.get().code, 0);
}

TEST(Up, DownSparesAProcessThatOnlyHasTheSamePid) {
  const LocalPool pool(kSmall);
  const pid_t server = pool.pid("s0");
  pool.signal("s0", SIGKILL);
  ASSERT_TRUE(eventually([&] { return has_ended(server); }));
  const Child bystander({"sleep", "300"});
  write_text(pool.dir() / "s0.pid", std::to_string(bystander.pid()));
  pool.json({"down", "--dir", pool.dir()});
  EXPECT_FALSE(has_ended(bystander.pid()));
}

TEST(Up, AddsAServerAndRestartsProcesses) {
  const LocalPool pool(kSmall);
  pool.json({"region", "create", "kept", "--size", "1MiB"});
  EXPECT_EQ(pool.add_server(), "s2");
  EXPECT_EQ(servers_up(pool), 3);
  EXPECT_TRUE(fails_with(pool.run({"up", "--dir", pool.dir(), "--restart", "s9"}), Exit::kUsage, "'s9'"));
  EXPECT_TRUE(
      fails_with(pool.run({"up", "--dir", pool.dir(), "--restart", "s0"}), Exit::kFailed, "still running"));
  for (const char* name : {"s2", "d0", "etcd0"}) {
    const pid_t before = pool.pid(name);
    pool.signal(name, SIGKILL);
    pool.restart(name);
    EXPECT_NE(pool.pid(name), before);
  }
  EXPECT_EQ(pool.json({"region", "list"}).at("regions").at(0).at("name"), "kept");
  EXPECT_TRUE(eventually([&] { return servers_up(pool) == 3; }));
}

TEST(Up, DoesNotDiscardAKilledPoolWhosePagesAreStillInMemory) {
  const LocalPool pool(kSmall);
  pool.json({"region", "create", "kept", "--size", "1MiB"});
  Words again{"up", "--dir", pool.dir()};
  for (const char* name : {"etcd0", "d0", "s0", "s1"}) {
    const ProcessHandle process(pool.dir() / (std::string(name) + ".pid"));
    process.kill();
    ASSERT_TRUE(process.ends_within(60s));
    again.insert(again.end(), {"--restart", name});
  }
  ASSERT_TRUE(fails_with(pool.run({"up", "--dir", pool.dir(), "--servers", "2", "--memory", "64MiB"}),
                         Exit::kFailed, "--restart etcd0 --restart d0 --restart s0 --restart s1"));
  pool.json(again);
  EXPECT_EQ(pool.json({"region", "list"}).at("regions").at(0).at("name"), "kept");
}

TEST(Up, PoolsThatStartTogetherDoNotCollide) {
  std::vector<std::future<size_t>> pools(3);
  for (auto& pool : pools)
    pool = std::async(std::launch::async, [] { return servers_up(LocalPool(kSmall)); });
  for (auto& pool : pools) EXPECT_EQ(pool.get(), 2);
}

TEST(Up, WithoutEtcdItSaysSoAndLeavesOnlyLogs) {
  const TemporaryFolder folder;
  const Finished result =
      Child({"env", "PATH=" + folder.path().string(), pagepool_command({})[0], "up", "--dir", folder.path()})
          .wait();
  EXPECT_TRUE(fails_with(result, Exit::kFailed, "etcd"));
  for (const auto& entry : std::filesystem::directory_iterator(folder.path()))
    EXPECT_EQ(entry.path().extension(), ".log");
}

}  // namespace
}  // namespace pagepool
