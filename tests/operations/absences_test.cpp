#include <fcntl.h>
#include <fmt/core.h>

#include <future>
#include <random>

#include "tests/operations/busy_pool.h"

namespace pagepool {
namespace {

TEST(PlannedRestart, FailsNoAccessAndLeavesEachServerOneProcessThatUpStillKnows) {
  const BusyPool pool(3);
  const pid_t server = pool.pid("s0");
  EXPECT_THAT(pool.run({"restart"}), FailsWith(2, "--all"));
  EXPECT_THAT(pool.run({"restart", "--all", "--wait", "--force", "--patience", "10min"}).out,
              testing::HasSubstr("Restarted 3 of 3 servers."));
  EXPECT_THAT(pool.run({"up", "--dir", pool.dir(), "--restart", "s0"}), FailsWith(1, "still running"));
  const std::string children = fmt::format("/proc/{0}/task/{0}/children", server);
  EXPECT_TRUE(eventually([&] { return std::ranges::count(file_contents(children), ' ') <= 1; }));
}

TEST(PoolOnATmpfs, IsNotStopped) {
  const LocalPool pool({"--servers", "2", "--memory", "32MiB", "--directories", "1"});
  EXPECT_THAT(pool.run({"stop"}), FailsWith(1, "--park-dir"));
  EXPECT_EQ(pool.status()["stop"], nullptr);
}

TEST(PoolWithoutLastingMemory, IsStartedOnlyIfThatIsAskedFor) {
  const TemporaryFolder disk{"/var/tmp"};
  EXPECT_THAT(run_pagepool({"up", "--dir", disk / "pool", "--memory-dir", disk.path()}),
              FailsWith(2, "--memory-dir none"));
  const LocalPool pool({"--servers", "2", "--memory", "32MiB", "--directories", "1", "--memory-dir", "none"});
  EXPECT_FALSE(exists(pool.memory_of("s0")));
}

class ParkedPool : public testing::Test {
 protected:
  [[nodiscard]] std::filesystem::path file_of(const std::string& server) const {
    return pool.dir() / pool.memory_of(server).filename().concat(".parked");
  }

  void stop_and_switch_off(const Words& command = {"stop"}) const {
    ASSERT_THAT(pool.run(command).out, testing::HasSubstr("may be switched off"));
    EXPECT_THAT(pool.run({"status"}).out,
                testing::AllOf(testing::StartsWith("STOPPED"), testing::Not(testing::HasSubstr("down"))));
    for (const char* server : kServers) pool.signal(server, SIGTERM);
    for (const char* server : kServers) lose_power(server);
  }

  /// Once its process has ended.
  void lose_power(const std::string& server) const {
    ASSERT_TRUE(exits(pool, server));
    remove_all(pool.memory_of(server));
  }

  void start_and_await_shards(const std::string& server) const {
    const size_t logged = pool.log(server).size();
    start(server);
    ASSERT_TRUE(eventually([&] { return pool.log(server).find("offering", logged) != std::string::npos; }));
  }

  void fill() const {
    pool.json({"bench", "--region", "kept", "--size", "1MiB", "--fill-only", "--timeout", "60s"});
    pool.json({"get", "kept", files / "in"});
  }

  void end_directory() const {
    for (const char* name : {"d0", "etcd0"}) {
      pool.signal(name, SIGKILL);
      ASSERT_TRUE(exits(pool, name));
    }
  }

  void start_and_read() const {
    pool.json({"up", "--dir", pool.dir()});
    ASSERT_TRUE(eventually([&] { return pool.run({"status", "--check"}).code == 0; }));
    pool.json({"get", "kept", files / "out"});
    EXPECT_TRUE(file_contents(files / "out") == file_contents(files / "in"));
  }

  void start(const std::string& server) const {
    pool.json({"up", "--dir", pool.dir(), "--restart", server, "--timeout", "0"});
  }

  /// Leaves the pool switched off, with each server's file of an earlier stop in place. See mount_latest().
  void mount_old_disks() const {
    pool.json({"bench", "--region", "kept", "--size", "1MiB", "--fill-only", "--timeout", "60s"});
    pool.json({"get", "kept", files / "in"});
    stop_and_switch_off();
    for (const char* server : kServers) copy_file(file_of(server), file_of(server).concat(".old"));
    start_and_read();
    write_text(files / "in", std::string(1 << 20, 'x'));
    pool.json({"put", "kept", files / "in"});
    stop_and_switch_off();
    for (const char* server : kServers) {
      rename(file_of(server), file_of(server).concat(".latest"));
      rename(file_of(server).concat(".old"), file_of(server));
    }
  }
  void mount_latest(const std::string& server) const {
    rename(file_of(server).concat(".latest"), file_of(server));
  }

  static constexpr std::array kServers{"s0", "s1", "s2"};
  const TemporaryFolder files;
  const LocalPool pool{{"--servers", "3", "--memory", "32MiB", "--directories", "1"}, "/var/tmp"};
};

TEST_F(ParkedPool, IsStartedAgainByUpEvenIfOneDiskIsOld) {
  const auto put_new_bytes = [&] {
    std::string bytes(4 << 20, '\0');
    std::ranges::generate(bytes, std::mt19937(random_value<uint32_t>()));
    write_text(files / "in", bytes);
    pool.json({"put", "kept", files / "in"});
  };
  pool.json({"region", "create", "kept", "--size", "4MiB"});
  put_new_bytes();
  stop_and_switch_off();
  copy_file(file_of("s0"), files / "old");
  start_and_read();

  put_new_bytes();
  stop_and_switch_off();
  copy_file(files / "old", file_of("s0"), std::filesystem::copy_options::overwrite_existing);
  start_and_read();
}

TEST_F(ParkedPool, IsStartedAgainByUpThoughItsServersWereKilled) {
  pool.json({"bench", "--region", "kept", "--size", "1MiB", "--fill-only", "--timeout", "60s"});
  pool.json({"get", "kept", files / "in"});
  pool.json({"stop", "--yes"});
  for (const char* server : kServers)
    ASSERT_TRUE(kill(pool.pid(server), SIGKILL) == 0 && exits(pool, server));
  start_and_read();
}

TEST_F(ParkedPool, StaysStoppedThoughAllItsProcessesAreRestarted) {
  fill();
  pool.json({"stop"});
  for (const char* server : kServers) pool.signal(server, SIGTERM);
  for (const char* server : kServers) ASSERT_TRUE(exits(pool, server));
  for (const char* server : kServers) start_and_await_shards(server);
  for (const char* server : kServers)
    EXPECT_THAT(pool.log(server), testing::Not(testing::HasSubstr("has read")));
  stop_and_switch_off();
  start_and_read();
}

TEST_F(ParkedPool, KeepsFilesThatAreMountedLateFromAPoolThatHasBegunEmpty) {
  fill();
  stop_and_switch_off();
  end_directory();
  const std::filesystem::path table = pool.dir() / "etcd0";
  const TemporaryFolder unmounted(pool.dir());
  rename(table, unmounted / "etcd0");
  for (const char* server : kServers) {
    rename(file_of(server), unmounted / server);
    start_and_await_shards(server);
    rename(unmounted / server, file_of(server));
  }
  for (const char* name : {"etcd0", "d0"}) start(name);
  ASSERT_TRUE(eventually([&] { return pool.status()["servers_with_foreign_files"].size() == 3; }));
  const Finished check = pool.run({"status", "--check"});
  EXPECT_EQ(check.code, 1);
  EXPECT_THAT(check.out, testing::HasSubstr("ANOTHER HISTORY"));
  EXPECT_THAT(pool.run({"stop"}), FailsWith(1, "another history"));

  end_directory();
  for (const char* server : kServers) {
    pool.signal(server, SIGKILL);
    lose_power(server);
  }
  remove_all(table);
  rename(unmounted / "etcd0", table);
  start_and_read();
  EXPECT_TRUE(eventually([&] { return !exists(file_of("s0")); }));
}

// It cannot tell this pool from one whose table is old.
TEST_F(ParkedPool, KeepsAFileThatIsMountedAfterItsServerHasStarted) {
  fill();
  stop_and_switch_off();
  rename(file_of("s0"), file_of("s0").concat(".away"));
  start_and_read();
  rename(file_of("s0").concat(".away"), file_of("s0"));
  const auto keepers = [&] { return pool.status()["servers_with_foreign_files"]; };
  ASSERT_TRUE(eventually([&] { return !keepers().empty() || !exists(file_of("s0")); }));
  ASSERT_TRUE(remove(file_of("s0")));
  EXPECT_TRUE(eventually([&] { return keepers().empty(); }));
}

TEST_F(ParkedPool, IsNotStoppedWhileItsTableLiesInMemory) {
  const TemporaryFolder tmpfs{"/dev/shm"};
  const std::filesystem::path table = pool.dir() / "etcd0";
  end_directory();
  copy(table / "voter", tmpfs / "voter", std::filesystem::copy_options::recursive);
  remove_all(table);
  create_directory_symlink(tmpfs.path(), table);
  for (const char* name : {"etcd0", "d0"}) start(name);
  ASSERT_TRUE(eventually([&] { return pool.run({"status", "--check"}).code == 0; }));
  EXPECT_THAT(pool.run({"stop"}), FailsWith(1, "the etcd_data of d0"));
  EXPECT_EQ(pool.status()["stop"], nullptr);
  end_directory();
}

TEST_F(ParkedPool, GoesOnWithoutMoreRegionsThanACallCouldList) {
  constexpr int kRegions = 20;
  for (int count = 0; count < kRegions; ++count)
    pool.json({"region", "create", std::string(240, 'r') + std::to_string(count), "--size", "4KiB"});
  stop_and_switch_off();
  for (const char* server : kServers) {
    remove(file_of(server));
    start(server);
  }
  ASSERT_TRUE(eventually([&] { return pool.status()["stop"]["emptied"].size() == kServers.size(); }));
  EXPECT_EQ(pool.json({"stop", "--cancel", "--yes"}).at("lost").size(), kRegions);
}

TEST_F(ParkedPool, IncludesAServerThatWasDrainingItself) {
  pool.json({"bench", "--region", "kept", "--size", "16MiB", "--fill-only", "--timeout", "60s"});
  pool.json({"get", "kept", files / "in"});
  pool.json({"drain", "s0", "--rate", "10KB/s"});
  pool.signal("s0", SIGTERM);
  ASSERT_TRUE(eventually([&] { return pool.log("s0").find("draining before") != std::string::npos; }));
  pool.json({"stop", "--yes"});
  for (const char* server : {"s1", "s2"}) pool.signal(server, SIGTERM);
  for (const char* server : kServers) ASSERT_TRUE(exits(pool, server) && exists(file_of(server)));
  pool.json({"up", "--dir", pool.dir()});
  pool.json({"get", "kept", files / "out"});
  EXPECT_TRUE(file_contents(files / "out") == file_contents(files / "in"));
}

// Without its mark, such memory is like a folder that was left long ago.
TEST_F(ParkedPool, ReadsItsLatestFilesOverStaleMemory) {
  mount_old_disks();
  for (const char* server : kServers) start(server);
  ASSERT_TRUE(eventually([&] { return !pool.status()["stop"].contains("parked"); }));
  for (const char* server : kServers) {
    ASSERT_TRUE(kill(pool.pid(server), SIGKILL) == 0 && exits(pool, server));
    remove(pool.memory_of(server) / "on-disk");
    mount_latest(server);
  }
  start_and_read();
}

TEST_F(ParkedPool, GivesNoAllClearWhilePagesAreOnNoDiskThatItKnowsOf) {
  pool.json({"bench", "--region", "kept", "--size", "1MiB", "--fill-only", "--timeout", "60s"});
  const auto page = pool.json({"locate", "kept", "0"});
  pool.json({"stop"});
  for (const std::string server : {page["primary"], page["backup"]}) {
    pool.signal(server, SIGTERM);
    lose_power(server);
    remove(file_of(server));
    start(server);
  }
  ASSERT_TRUE(eventually([&] { return pool.status()["stop"]["emptied"].size() == 2; }));
  EXPECT_THAT(pool.run({"stop", "--yes"}), FailsWith(1, "switching off may lose"));
}

TEST_F(ParkedPool, ParksAgainForALaterStopThoughNoServerHasJoinedMeanwhile) {
  pool.json({"region", "create", "kept", "--size", "4MiB"});
  pool.json({"stop"});
  for (const char* server : kServers) pool.signal(server, SIGSTOP);
  pool.json({"stop", "--cancel"});
  auto again = std::async(std::launch::async, [&] { return pool.run({"stop", "--yes"}); });
  EXPECT_TRUE(eventually([&] { return !pool.status()["stop"].is_null(); }));
  for (const char* server : kServers) pool.signal(server, SIGCONT);
  EXPECT_EQ(again.get().code, 0);
}

// A server removes its mark and its parked file a moment after it is admitted. Second links to them undo
// that.
TEST_F(ParkedPool, ParksAgainIfItsServersWereKilledJustAsTheyWereAdmitted) {
  pool.json({"bench", "--region", "kept", "--size", "1MiB", "--fill-only", "--timeout", "60s"});
  stop_and_switch_off();
  std::vector<std::pair<std::filesystem::path, std::filesystem::path>> links;
  for (const char* server : {"s0", "s1"}) {
    pool.json({"up", "--dir", pool.dir(), "--restart", server, "--timeout", "0"});
    links.emplace_back(pool.memory_of(server) / "on-disk", pool.memory_of(server) / "link");
    links.emplace_back(file_of(server), file_of(server).concat(".link"));
  }
  ASSERT_TRUE(eventually([&] { return pool.status()["stop"]["unparked"].size() == 2; }));
  for (const auto& [file, link] : links) create_hard_link(file, link);
  pool.json({"up", "--dir", pool.dir(), "--restart", "s2"});
  write_text(files / "in", std::string(1 << 20, 'x'));
  pool.json({"put", "kept", files / "in"});
  ASSERT_TRUE(eventually([&] { return pool.run({"status", "--check"}).code == 0; }));
  for (const char* server : kServers)
    ASSERT_TRUE(kill(pool.pid(server), SIGKILL) == 0 && exits(pool, server));
  for (const auto& [file, link] : links) rename(link, file);

  auto again = std::async(std::launch::async, [&] { stop_and_switch_off({"stop", "--yes"}); });
  EXPECT_TRUE(eventually([&] { return !pool.status()["stop"].is_null(); }));
  for (const char* server : kServers)
    pool.json({"up", "--dir", pool.dir(), "--restart", server, "--timeout", "0"});
  again.get();
  start_and_read();
}

TEST_F(ParkedPool, KeepsItsFilesThroughACrashAndLosesNoPageUnasked) {
  pool.json({"bench", "--region", "kept", "--size", "1MiB", "--fill-only", "--timeout", "60s"});
  pool.json({"get", "kept", files / "in"});
  pool.json({"stop"});
  ASSERT_EQ(kill(pool.pid("s0"), SIGKILL), 0);
  ASSERT_TRUE(exits(pool, "s0"));
  const size_t logged = pool.log("s0").size();
  start_and_await_shards("s0");
  stop_and_switch_off();
  EXPECT_THAT(pool.log("s0").substr(logged), testing::Not(testing::HasSubstr("parks its memory")));

  for (const char* server : kServers) rename(file_of(server), file_of(server).concat(".away"));
  for (const char* server : kServers)
    pool.json({"up", "--dir", pool.dir(), "--restart", server, "--timeout", "0"});
  ASSERT_TRUE(eventually([&] { return pool.status()["stop"]["emptied"].size() == kServers.size(); }));
  EXPECT_THAT(pool.run({"stop", "--cancel"}), FailsWith(1, "--yes"));
  EXPECT_THAT(pool.run({"stop", "--cancel"}), FailsWith(1, "Giving up on s0, s1, s2 loses"));

  for (const char* server : kServers) {
    ASSERT_TRUE(kill(pool.pid(server), SIGKILL) == 0 && exits(pool, server));
    rename(file_of(server).concat(".away"), file_of(server));
  }
  start_and_read();
}

TEST_F(ParkedPool, ReadsItsFilesAgainIfItsMemoryWasDamagedAfterItParked) {
  pool.json({"bench", "--region", "kept", "--size", "1MiB", "--fill-only", "--timeout", "60s"});
  pool.json({"get", "kept", files / "in"});
  pool.json({"stop"});
  for (const char* server : kServers) {
    ASSERT_TRUE(kill(pool.pid(server), SIGKILL) == 0 && exits(pool, server));
    const std::filesystem::path memory = pool.memory_of(server) / "shard-0";
    write_fully(open_file(memory, O_WRONLY), std::array<std::byte, 8>{}, memory);
    pool.json({"up", "--dir", pool.dir(), "--restart", server, "--timeout", "0"});
    ASSERT_TRUE(eventually([&] {
      const std::string log = pool.log(server);
      return log.find("offering", log.find("distrusts its memory")) != std::string::npos;
    }));
  }
  stop_and_switch_off();
  start_and_read();
}

TEST_F(ParkedPool, FailsItsCheckOnceMemoryFilesAreDeletedButParksThem) {
  pool.json({"bench", "--region", "kept", "--size", "1MiB", "--fill-only", "--timeout", "60s"});
  pool.json({"get", "kept", files / "in"});
  for (const char* server : kServers) remove_all(pool.memory_of(server));
  ASSERT_TRUE(eventually([&] { return pool.status()["servers_with_deleted_memory"].size() == 3; }));
  const Finished check = pool.run({"status", "--check"});
  EXPECT_EQ(check.code, 1);
  EXPECT_THAT(check.out, testing::HasSubstr("MEMORY FILES DELETED"));
  stop_and_switch_off();
  start_and_read();
}

}  // namespace
}  // namespace pagepool
