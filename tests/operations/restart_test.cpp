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

TEST(RollingRestart, OfEveryProcessFailsNoAccessAndRisksNoPage) {
  const BusyPool pool;
  for (const std::string number : {"0", "1", "2"}) {
    stop_and_start(pool, "d" + number);
    stop_and_start(pool, "etcd" + number);
    ASSERT_TRUE(becomes_healthy(pool, "d" + number, "/health/etcd") && becomes_healthy(pool, "d" + number));
  }
  for (const std::string server : {"s0", "s1", "s2", "s3"}) {
    stop_and_start(pool, server);
    EXPECT_THAT(pool.log(server), HasSubstr("safe to switch off"));
    EXPECT_EQ(pool.run({"status", "--check"}).code, 0);
    EXPECT_EQ(server_in(pool, server).at("state"), "up");
  }
}

TEST(Sigterm, LeavesAServerServingIfItCannotBeDrained) {
  const BusyPool pool(2);
  pool.signal("s0", SIGTERM);
  ASSERT_TRUE(logs(pool, "s0", "still serving"));
  EXPECT_EQ(server_in(pool, "s0").at("state"), "up");
  pool.add_server();
  pool.signal("s0", SIGTERM);
  EXPECT_TRUE(exits(pool, "s0"));
  EXPECT_EQ(pool.run({"status", "--check"}).code, 0);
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
  for (const auto& server : pair)
    EXPECT_TRUE(eventually([&] { return pool.run({"declare-dead", server}).code == 0; }));
  ASSERT_TRUE(eventually([&] { return pool.status().at("pages_unavailable") == 0; }));
  const Finished status = pool.run({"status", "--check"});
  EXPECT_EQ(status.code, 1);
  EXPECT_THAT(status.out, testing::ContainsRegex("LOST: [0-9]+ pages, in doomed"));
}

}  // namespace
}  // namespace pagepool
