#include "runtime/config.h"
#include "tests/operations/busy_pool.h"

namespace pagepool {
namespace {

using testing::HasSubstr;

void stop_and_start(const LocalPool& pool, const std::string& process, int signal = SIGTERM) {
  pool.signal(process, signal);
  ASSERT_TRUE(exits(pool, process)) << process;
  pool.restart(process);
}

bool becomes_healthy(const LocalPool& pool, const std::string& process, const std::string& path = "/health") {
  return eventually([&] { return fetch(pool, process, path).code == 0; });
}

void restart_directory_machine(const LocalPool& pool, const std::string& number) {
  stop_and_start(pool, "d" + number);
  stop_and_start(pool, "etcd" + number);
  ASSERT_TRUE(becomes_healthy(pool, "d" + number, "/health/etcd") && becomes_healthy(pool, "d" + number));
}

TEST(RollingRestart, OfEveryProcessFailsNoAccessAndRisksNoPage) {
  const BusyPool pool;
  for (const char* number : {"0", "1", "2"}) restart_directory_machine(pool, number);
  for (const std::string server : {"s0", "s1", "s2", "s3"}) {
    stop_and_start(pool, server);
    EXPECT_THAT(pool.log(server), HasSubstr("safe to switch off"));
    EXPECT_EQ(pool.run({"status", "--check"}).code, 0);
    EXPECT_EQ(server_in(pool, server).at("state"), "up");
  }
}

// The steps are those of docs/reference/operations.md.
TEST(Replacement, OfADirectoryMachineAtANewAddressFailsNoAccess) {
  const TemporaryFolder new_disk;
  std::optional<Child> member;
  std::optional<Child> directory;
  BusyPool pool;
  for (const char* process : {"d2", "etcd2"}) pool.signal(process, SIGKILL);
  PortReservation ports(kDirectoryPorts);
  Config config = load_config(pool.config());
  config.directories[2] = numbered_directory(2, {kLoopback, ports.take(kDirectoryPorts)}, new_disk.path());
  write_text(pool.config(), format_config(config));

  member.emplace(pool.command({"etcd", "--name", "d2"}));
  ASSERT_TRUE(eventually([&] { return member->err().find("starting etcd") != std::string::npos; }));
  for (const char* number : {"0", "1"}) restart_directory_machine(pool, number);
  for (const char* server : {"s0", "s1", "s2", "s3"}) stop_and_start(pool, server);
  pool.restart_load();
  directory.emplace(pool.command({"directory", "--name", "d2"}));

  // Only the new directory can lead, and only with the new member's vote.
  for (const char* process : {"d0", "d1", "etcd0"}) pool.signal(process, SIGKILL);
  ASSERT_TRUE(eventually([&] { return directory->err().find("leading") != std::string::npos; }));
  pool.json({"drain", "s0", "--wait"});
}

TEST(Sigterm, LeavesAServerServingUntilItCanBeDrained) {
  const BusyPool pool(2);
  pool.signal("s0", SIGTERM);
  ASSERT_TRUE(logs(pool, "s0", "still serving"));
  EXPECT_TRUE(eventually([&] { return server_in(pool, "s0").at("state") == "stopping"; }));
  pool.add_server();
  EXPECT_TRUE(exits(pool, "s0"));
  const Finished check = pool.run({"status", "--check"});
  EXPECT_EQ(check.code, 1);
  EXPECT_THAT(check.out, HasSubstr("every page has two copies.\nMISSING: s0."));
  pool.restart("s0");
  EXPECT_EQ(pool.run({"status", "--check"}).code, 0);
}

TEST(Sigterm, IsCalledOffByACancelWhileItsDrainIsRefused) {
  const BusyPool pool(2);
  pool.signal("s0", SIGTERM);
  ASSERT_TRUE(logs(pool, "s0", "will keep trying to drain: the pool does not fit"));
  pool.json({"drain", "s0", "--cancel"});
  pool.add_server();
  ASSERT_TRUE(logs(pool, "s0", "because the drain of s0 was cancelled"));
  EXPECT_TRUE(eventually([&] { return server_in(pool, "s0").at("state") == "up"; }));
  pool.signal("s0", SIGTERM);
  EXPECT_TRUE(exits(pool, "s0"));
}

TEST(Sigterm, UnderSystemdIsCalledOffByNoCancel) {
  const LocalPool pool({"--directories", "1", "--servers", "1"});
  PortReservation ports(1);
  Words words = pool.command({"server", "--name", "unit", "--zone", "unit", "--memory", "64MiB", "--shards",
                              "1", "--listen", next_address(ports)});
  words.insert(words.begin(), {"env", "NOTIFY_SOCKET=" + (pool.dir() / "notify").string()});
  Child unit(words);
  const auto comes_to_be = [&](const char* state) {
    return eventually([&] {
      const nlohmann::json server = server_in(pool, "unit");
      return server != nullptr && server.at("state") == state;
    });
  };
  ASSERT_TRUE(comes_to_be("up"));
  pool.json({"bench", "--region", "data", "--size", "1MiB", "--fill-only"});
  unit.signal(SIGTERM);
  ASSERT_TRUE(comes_to_be("stopping"));
  EXPECT_THAT(pool.run({"drain", "unit", "--cancel"}), FailsWith(1, "systemd is stopping unit"));
  pool.add_server();
  EXPECT_EQ(unit.wait().code, 0);
}

TEST(Sigterm, EndsAServerThatWasEvictedInAStall) {
  const LocalPool pool({"--directories", "1"});
  pool.json({"bench", "--region", "data", "--size", "8MiB", "--fill-only"});
  pool.signal("s0", SIGSTOP);
  ASSERT_TRUE(eventually([&] { return server_in(pool, "s0").at("state") == "down"; }));
  for (const int signal : {SIGTERM, SIGCONT}) pool.signal("s0", signal);
  EXPECT_TRUE(exits(pool, "s0"));
}

TEST(Sigterm, WithoutADirectoryEndsAnEmptyServerAndIsRememberedByAFullOne) {
  const LocalPool pool({"--directories", "1"});
  pool.json({"bench", "--region", "data", "--size", "8MiB", "--fill-only"});
  pool.json({"drain", "s0", "--wait"});
  pool.signal("d0", SIGKILL);
  for (const char* server : {"s0", "s1"}) pool.signal(server, SIGTERM);
  EXPECT_TRUE(exits(pool, "s0"));
  ASSERT_TRUE(logs(pool, "s1", "still serving"));
  pool.restart("d0");
  EXPECT_TRUE(exits(pool, "s1"));
  EXPECT_THAT(pool.log("s1"), HasSubstr("safe to switch off"));
}

TEST(Sigterm, MakesALeaderHandOverInTheMiddleOfADrain) {
  const BusyPool pool;
  Child waiting(pool.command({"drain", "s0", "--rate", "8MB/s", "--wait"}));
  ASSERT_TRUE(is_mid_drain(pool, "s0"));
  const std::string leader = pool.status().at("leader");
  pool.signal(leader, SIGTERM);
  ASSERT_TRUE(exits(pool, leader));
  EXPECT_THAT(pool.log(leader), HasSubstr("stopped"));
  EXPECT_EQ(waiting.wait().code, 0) << waiting.err();
}

TEST(Outage, OfEveryDirectoryAndAllOfEtcdFailsNoAccess) {
  const BusyPool pool;
  const Words processes{"etcd0", "etcd1", "etcd2", "d0", "d1", "d2"};
  for (const auto& process : processes) pool.signal(process, SIGKILL);
  EXPECT_THAT(pool.run({"status"}), FailsWith(3, "no directory leads"));
  EXPECT_EQ(fetch(pool, "s0", "/health").code, 0);
  remove_all(pool.dir() / "etcd1");
  for (const auto& process : processes) pool.restart(process);
  pool.json({"drain", "s0", "--wait"});
}

TEST(Outage, ADirectoryRestoredFromAnOldSnapshotHaltsAndSaysWhy) {
  const LocalPool pool({"--directories", "1"});
  pool.json({"bench", "--region", "data", "--size", "8MiB", "--fill-only"});
  const auto disk = pool.dir() / "etcd0";
  pool.signal("etcd0", SIGSTOP);
  ASSERT_EQ(Child({"cp", "-a", disk, pool.dir() / "snapshot"}).wait().code, 0);
  pool.signal("etcd0", SIGCONT);
  pool.json({"drain", "s0", "--wait"});
  for (const char* process : {"d0", "etcd0"}) pool.signal(process, SIGKILL);
  ASSERT_TRUE(exits(pool, "d0") && exits(pool, "etcd0"));
  remove_all(disk);
  rename(pool.dir() / "snapshot", disk);
  pool.restart("etcd0");
  EXPECT_THAT(pool.run({"directory", "--name", "d0"}), FailsWith(1, "halted"));
  EXPECT_THAT(pool.run({"directory", "--name", "d0"}), FailsWith(1, "halted")) << "on a second try";
}

TEST(DeclareDead, TurnsUnavailablePagesIntoLostOnes) {
  const LocalPool pool;
  pool.json({"bench", "--region", "doomed", "--size", "8MiB", "--fill-only"});
  const auto place = pool.json({"locate", "doomed", "0"});
  const Words pair{place.at("primary"), place.at("backup")};
  EXPECT_EQ(pool.run({"declare-dead", pair[0]}).code, 1);
  for (const int signal : {SIGSTOP, SIGKILL}) {
    for (const auto& server : pair) pool.signal(server, signal);
  }
  ASSERT_TRUE(eventually([&] { return pool.status().at("pages_unavailable") > 0; }));
  EXPECT_THAT(pool.run({"status"}).out, testing::ContainsRegex("UNAVAILABLE: [0-9]+ pages, in doomed"));
  for (const auto& server : pair) {
    EXPECT_TRUE(eventually([&] {
      return testing::Value(pool.run({"declare-dead", server}), FailsWith(1, "--yes"));
    }));
    EXPECT_TRUE(eventually([&] { return pool.run({"declare-dead", server, "--yes"}).code == 0; }));
  }
  ASSERT_TRUE(eventually([&] { return pool.status().at("pages_unavailable") == 0; }));
  const Finished status = pool.run({"status", "--check"});
  EXPECT_EQ(status.code, 1);
  EXPECT_THAT(status.out, testing::ContainsRegex("LOST: [0-9]+ pages, in doomed"));
}

}  // namespace
}  // namespace pagepool
