#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>

#include "runtime/config.h"
#include "runtime/links/sockets.h"
#include "runtime/system.h"
#include "tests/operations/busy_pool.h"

namespace pagepool {
namespace {

using testing::ContainsRegex;
using testing::HasSubstr;
using testing::Not;

const std::filesystem::path kDeploy = PAGEPOOL_DEPLOY;

void expect_success(const Words& words) {
  const Finished finished = Child(words).wait();
  EXPECT_EQ(finished.code, 0) << finished.out << finished.err;
}

/// The page as headless Chromium has it after its script has run.
std::string rendered(const std::string& url) {
  const TemporaryFolder profile;
  Words words{"chromium",
              "--headless",
              "--disable-gpu",
              "--disable-quic",
              "--no-first-run",
              "--no-proxy-server",
              "--disable-background-networking",
              "--disable-component-update",
              "--disable-sync",
              "--user-data-dir=" + profile.path().string(),
              "--virtual-time-budget=1500",
              "--dump-dom",
              url};
  if (geteuid() == 0) words.emplace_back("--no-sandbox");
  return Child(words).wait().out;
}

TEST(Metrics, PassPromtoolAndIncludeAllThatTheAlertsUse) {
  const BusyPool pool;
  pool.json({"drain", "s0", "--rate", "100KB/s"});
  ASSERT_TRUE(eventually([&] { return !pool.status().at("p99").empty(); }));
  std::string all;
  for (const char* process : {"d0", "d1", "d2", "s1"}) {
    const std::string page = fetch(pool, process, "/metrics").out;
    write_text(pool.dir() / "scrape", page);
    expect_success({"sh", "-c", "promtool check metrics < \"$0\"", pool.dir() / "scrape"});
    all += page;
  }
  const std::string http = format_address({kLoopback, local_port(bind_to({kLoopback, 0}))});
  const Child agent(pool.command({"agent", "--http", http, "--state-dir", pool.dir()}));
  ASSERT_TRUE(eventually([&] {
    return Child({"curl", "-sf", "--noproxy", "*", http + "/health"}).wait().code == 0;
  }));
  write_text(pool.dir() / "scrape", Child({"curl", "-sf", "--noproxy", "*", http + "/metrics"}).wait().out);
  expect_success({"sh", "-c", "promtool check metrics < \"$0\"", pool.dir() / "scrape"});
  all += read_text(pool.dir() / "scrape");
  EXPECT_THAT(all, ContainsRegex("pagepool_shard_reads_total\\{shard=\"0\"\\} [1-9]"));
  EXPECT_THAT(all, HasSubstr("\npagepool_pages 8192\n"));
  const std::string alerts = file_contents(kDeploy / "prometheus/alerts.yml");
  for (const absl::string_view word : absl::StrSplit(alerts, absl::ByAnyChar(" ()\n"))) {
    if (!absl::StartsWith(word, "pagepool_")) continue;
    EXPECT_THAT(all, HasSubstr("# TYPE " + std::string(word) + " "));
  }
}

TEST(Metrics, SayWhatLimitsADrainAndWhenItWillEnd) {
  const BusyPool pool;
  pool.json({"drain", "s0", "--rate", "1MB/s"});
  const std::string leader = pool.status().at("leader");
  std::string page;
  EXPECT_TRUE(eventually([&] {
    page = fetch(pool, leader, "/metrics").out;
    return testing::Value(page, ContainsRegex("pagepool_drain_left_seconds\\{server=\"s0\"\\} [1-9]")) &&
           testing::Value(page, HasSubstr("pagepool_drain_limit{server=\"s0\",limit=\"rate\"} 1"));
  })) << page;
}

TEST(Health, TellsALostMemberFromALostQuorum) {
  const LocalPool pool;
  const auto comes_to_say = [&](const char* path, const std::string& words, bool healthy) {
    return eventually([&] {
      const Finished reply = fetch(pool, "d0", path);
      return (reply.code == 0) == healthy && reply.out.starts_with(words);
    });
  };
  EXPECT_TRUE(comes_to_say("/health/etcd", "in a quorum", true));
  pool.signal("etcd0", SIGKILL);
  EXPECT_TRUE(comes_to_say("/health/etcd", "not in a quorum", false));
  EXPECT_TRUE(comes_to_say("/health", "", true));
  pool.signal("etcd1", SIGKILL);
  EXPECT_TRUE(comes_to_say("/health", "out of touch", false));
  EXPECT_EQ(fetch(pool, "s0", "/health").out, "serving\n");
}

TEST(Health, TheCheckFailsOnceAnEtcdMemberIsDown) {
  const LocalPool pool;
  EXPECT_EQ(pool.json({"status", "--check"}).at("directories").size(), 3);
  pool.signal("etcd2", SIGKILL);
  Finished check;
  ASSERT_TRUE(eventually([&] { return (check = pool.run({"status", "--check"})).code == 1; }));
  EXPECT_THAT(check.out, testing::StartsWith("NO SPARE DIRECTORY"));
  EXPECT_THAT(check.out, ContainsRegex("\nd2 +[0-9.:]+ +(leader|standby) +down"));
  pool.restart("etcd2");
  EXPECT_TRUE(eventually([&] { return pool.run({"status", "--check"}).code == 0; }));
}

TEST(Health, TheCheckBearsOneDirectoryThatIsDownButNotTwo) {
  const LocalPool pool;
  const auto comes_to_list_as_down = [&](const std::string& name) {
    return eventually([&] {
      return testing::Value(pool.run({"status"}).out,
                            ContainsRegex("\n" + name + " +[0-9.:]+ +down +in quorum"));
    });
  };
  pool.signal("d1", SIGKILL);
  ASSERT_TRUE(comes_to_list_as_down("d1"));
  EXPECT_TRUE(eventually([&] { return pool.run({"status", "--check"}).code == 0; }));
  pool.signal("d2", SIGSTOP);
  EXPECT_TRUE(comes_to_list_as_down("d2"));
  EXPECT_EQ(pool.run({"status", "--check"}).code, 1);
  pool.signal("d2", SIGCONT);
}

TEST(Health, APortInUseStopsAServerBeforeItJoins) {
  const LocalPool pool;
  PortReservation ports(1);
  const std::string taken = url_of(pool, "s0", "").substr(std::string_view("http://").size());
  EXPECT_THAT(pool.run({"server", "--name", "late", "--memory", "128MiB", "--listen", next_address(ports),
                        "--shards", "1", "--http", taken}),
              FailsWith(2, "in use"));
  EXPECT_EQ(server_in(pool, "late"), nullptr);
}

TEST(Dashboard, ShowsServersMovesAndLatencyAndKeepsNamesAsText) {
  const LocalPool pool;
  const std::string region = "<img src=x onerror=alert(1)>";
  pool.json({"bench", "--region", region, "--size", "16MiB", "--fill-only"});
  const Child load(pool.command({"bench", "--region", region, "--rate", "500", "--duration", "0"}));
  pool.json({"drain", "s0", "--rate", "100KB/s"});
  ASSERT_TRUE(eventually([&] { return !pool.status().at("p99").empty(); }));
  const std::string leader = pool.status().at("leader");
  const std::string page = rendered(url_of(pool, leader, "/"));
  for (const char* shown :
       {"Every page has two copies", "<td>s3</td>", "of 256 MiB", "<td>&lt;img src=x", "Draining s0",
        "s0 → s", "<td>d2</td>", "in quorum", "<tbody id=\"jobs\"><tr><td>", "<path d=\"M"}) {
    EXPECT_THAT(page, HasSubstr(shown));
  }
  EXPECT_THAT(page, Not(ContainsRegex("NaN|undefined|<img|//")));
  EXPECT_THAT(rendered(url_of(pool, leader == "d0" ? "d1" : "d0", "/")), HasSubstr("standby"));
  EXPECT_THAT(Child({"curl", "-s", "--noproxy", "*", "-d", "x", url_of(pool, leader, "/")}).wait().out,
              HasSubstr("read only"));
}

TEST(Deploy, AlertsFireOnTheirSymptomsAndOnNothingElse) {
  expect_success({"promtool", "check", "rules", kDeploy / "prometheus/alerts.yml"});
  expect_success({"promtool", "test", "rules", kDeploy / "prometheus/alerts_test.yml"});
}

TEST(Deploy, TheEtcdUnitClosesNoFolderThatMayHoldItsData) {
  EXPECT_THAT(file_contents(kDeploy / "systemd/pagepool-etcd@.service"),
              Not(ContainsRegex("\n(ProtectSystem|ProtectHome|PrivateTmp|DynamicUser|\\w+Paths)=")));
}

TEST(Deploy, TheServerUnitHoldsUpNoTargetAndStillStopsAtAShutdown) {
  const std::string unit = file_contents(kDeploy / "systemd/pagepool-server@.service");
  for (const char* line : {"DefaultDependencies=no", "After=sysinit.target basic.target",
                           "Conflicts=shutdown.target", "Before=shutdown.target"})
    EXPECT_THAT(unit, HasSubstr("\n" + std::string(line) + "\n"));
}

TEST(Deploy, SystemdAcceptsTheUnits) {
  const TemporaryFolder folder;
  Words words{"systemd-analyze", "verify", "--man=no"};
  for (const auto& unit : std::filesystem::directory_iterator(kDeploy / "systemd")) {
    words.push_back(folder / unit.path().filename().string());
    write_text(words.back(),
               absl::StrReplaceAll(file_contents(unit),
                                   {{"ExecStart=pagepool", "ExecStart=" + pagepool_command({})[0]}}));
    std::filesystem::permissions(words.back(), std::filesystem::perms::others_read,
                                 std::filesystem::perm_options::add);
  }
  const Finished verified = Child(words).wait();
  EXPECT_EQ(verified.code, 0);
  EXPECT_THAT(verified.err, Not(HasSubstr("pagepool")));
}

}  // namespace
}  // namespace pagepool
