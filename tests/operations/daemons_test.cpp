// What a daemon withstands from outside: signals, strangers, and a start that fails.
#include <absl/strings/str_split.h>
#include <fmt/core.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <list>
#include <thread>

#include "runtime/units.h"
#include "service/server_size.h"
#include "tests/operations/busy_pool.h"
#include "tests/support/plain_socket.h"

namespace pagepool {
namespace {

using testing::HasSubstr;

uint16_t http_port(const LocalPool& pool, const std::string& process) {
  return parse_address(url_of(pool, process, "").substr(std::string_view("http://").size())).port;
}

/// As systemd.service(5) has it, for an exit code other than 0.
bool systemd_restarts(const std::string& daemon, int code) {
  const std::string unit = file_contents(PAGEPOOL_DEPLOY "/systemd/pagepool-" + daemon + "@.service");
  bool restarts = false;
  for (const absl::string_view line : absl::StrSplit(unit, '\n')) {
    const Words words = absl::StrSplit(line, absl::ByAnyChar("= "));
    if (words[0] == "Restart") restarts = words[1] == "always" || words[1] == "on-failure";
    if (words[0] == "RestartPreventExitStatus" && std::ranges::count(words, std::to_string(code)) > 0)
      return false;
  }
  return restarts;
}

TEST(StraySignals, EndNoProcess) {
  const BusyPool pool;
  const Words processes{"s0", "s1", "s2", "s3", "d0", "d1", "d2", "etcd0", "etcd1", "etcd2"};
  for (const int signal :
       {SIGHUP, SIGPIPE, SIGUSR1, SIGUSR2, SIGALRM, SIGIO, SIGPWR, SIGXFSZ, SIGRTMIN + 3}) {
    for (const std::string& process : processes) pool.signal(process, signal);
  }
  pool.json({"drain", "s0", "--wait"});
  EXPECT_EQ(pool.status().at("evictions"), 0);
  for (const char* directory : {"d0", "d1", "d2"}) {
    EXPECT_TRUE(eventually([&] { return fetch(pool, directory, "/health/etcd").code == 0; })) << directory;
  }
}

/// The /proc folders of the running processes that `parent` has started.
std::vector<std::filesystem::path> children_of(pid_t parent) {
  std::vector<std::filesystem::path> children;
  for (const auto& process : std::filesystem::directory_iterator("/proc")) {
    const std::string status = file_contents(process.path() / "status");
    if (status.find(fmt::format("\nPPid:\t{}\n", parent)) != std::string::npos) children.push_back(process);
  }
  return children;
}

TEST(MemoryHolder, KeepsNoFileOpenAndEndsWithItsServer) {
  const LocalPool pool({"--servers", "2", "--memory", "64MiB", "--directories", "1"});
  const auto children = children_of(pool.pid("s0"));
  ASSERT_EQ(children.size(), 1);
  const std::filesystem::path& holder = children[0];
  // It sees what the server has mapped since it was started.
  EXPECT_TRUE(eventually([&] {
    return file_contents(holder / "maps") == file_contents(fmt::format("/proc/{}/maps", pool.pid("s0")));
  }));
  for (const auto& descriptor : std::filesystem::directory_iterator(holder / "fd"))
    EXPECT_EQ(read_symlink(descriptor), read_symlink(holder / "fd/0"));
  pool.signal("s0", SIGKILL);
  EXPECT_TRUE(eventually([&] { return file_contents(holder / "maps").empty(); }));
}

TEST(UnitStatus, SaysWhyAServerCannotDrain) {
  const LocalPool pool({"--directories", "1", "--servers", "1"});
  const std::string path = pool.dir() / "notify";
  sockaddr_un address{.sun_family = AF_UNIX};
  path.copy(address.sun_path, sizeof address.sun_path - 1);
  const Descriptor manager(socket(AF_UNIX, SOCK_DGRAM | SOCK_NONBLOCK, 0));
  ASSERT_EQ(bind(manager.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address), 0);
  const auto comes_to_say = [&](std::string_view start) {
    return eventually([&] {
      std::array<char, 64> said{};
      return recv(manager.get(), said.data(), said.size() - 1, 0) > 0 &&
             std::string(said.data()).starts_with(start);
    });
  };
  PortReservation ports(1);
  Words words = pool.command({"server", "--name", "unit", "--zone", "unit", "--memory", "64MiB", "--shards",
                              "1", "--listen", next_address(ports)});
  words.insert(words.begin(), {"env", "NOTIFY_SOCKET=" + path});
  const Child unit(words);
  ASSERT_TRUE(comes_to_say("READY=1"));
  pool.json({"bench", "--region", "data", "--size", "1MiB", "--fill-only"});
  unit.signal(SIGTERM);
  EXPECT_TRUE(comes_to_say("STATUS=still serving"));
}

TEST(Readiness, IsReportedByADirectoryAndByAServerThatHasJoinedButNotByOneThatIsRefused) {
  const LocalPool pool({"--directories", "1", "--servers", "2"});
  const std::string path = pool.dir() / "notify";
  sockaddr_un address{.sun_family = AF_UNIX};
  path.copy(address.sun_path, sizeof address.sun_path - 1);
  const Descriptor manager(socket(AF_UNIX, SOCK_DGRAM | SOCK_NONBLOCK, 0));
  ASSERT_EQ(bind(manager.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address), 0);
  const auto has_reported = [&] {
    std::array<char, 64> said{};
    return recv(manager.get(), said.data(), said.size() - 1, 0) > 0 && std::string(said.data()) == "READY=1";
  };
  const auto as_unit = [&](const Words& arguments) {
    Words words = pool.command(arguments);
    words.insert(words.begin(), {"env", "NOTIFY_SOCKET=" + path});
    return words;
  };
  PortReservation ports(2);
  const auto server = [&](const char* name) {
    return as_unit({"server", "--name", name, "--zone", name, "--memory", "16MiB", "--shards", "1",
                    "--listen", next_address(ports)});
  };
  EXPECT_THAT(Child(server("s0")).wait(), FailsWith(1, "in use"));
  EXPECT_FALSE(has_reported());
  const Child joining(server("s9"));
  ASSERT_TRUE(eventually(has_reported));
  EXPECT_NE(server_in(pool, "s9"), nullptr);

  pool.signal("d0", SIGTERM);
  ASSERT_TRUE(exits(pool, "d0"));
  const Child directory(as_unit({"directory", "--name", "d0"}));
  EXPECT_TRUE(eventually(has_reported));
  for (const std::string unit : {"server", "directory"})
    EXPECT_THAT(file_contents(PAGEPOOL_DEPLOY "/systemd/pagepool-" + unit + "@.service"),
                HasSubstr("\nType=notify\n"));
}

TEST(FailedBind, IsRetriedBySystemd) {
  const LocalPool pool({"--servers", "2", "--memory", "64MiB", "--directories", "1"});
  const std::string taken = format_address({kLoopback, http_port(pool, "s0")});
  for (const Words& words : {Words{"server", "--memory", "64MiB", "--listen", taken},
                             Words{"directory", "--name", "d0"}, Words{"etcd", "--name", "d0"}}) {
    const Finished second = pool.run(words);
    EXPECT_THAT(second.err, HasSubstr("in use"));
    EXPECT_TRUE(systemd_restarts(words[0], second.code)) << words[0];
  }
  EXPECT_FALSE(systemd_restarts("directory", 1)) << "it has halted";
}

TEST(FailedStart, OfADirectoryIsRetriedBySystemdWhicheverDescriptorItLacked) {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
  GTEST_SKIP() << "a sanitizer needs descriptors of its own";
#endif
  const LocalPool pool({"--servers", "2", "--memory", "64MiB", "--directories", "1"});
  pool.signal("d0", SIGKILL);
  ASSERT_TRUE(exits(pool, "d0"));
  for (int descriptors = 5;; ++descriptors) {
    Words words{"prlimit", "--nofile=" + std::to_string(descriptors)};
    std::ranges::copy(pool.command({"directory", "--name", "d0"}), std::back_inserter(words));
    Child directory(words);
    const auto has_said = [&](const char* text) { return directory.err().find(text) != std::string::npos; };
    ASSERT_TRUE(eventually([&] { return has_said("pagepool: ") || has_said("listening on"); }));
    if (has_said("listening on")) break;
    EXPECT_TRUE(systemd_restarts("directory", directory.wait().code)) << directory.err();
  }
}

TEST(FailedBind, IsAvoidedByALocalRestartThatFindsThePortStillHeld) {
  const LocalPool pool({"--servers", "2", "--memory", "64MiB", "--directories", "1"});
  const DirectoryEntry directory = load_config(pool.config()).directories[0];
  const std::vector<std::pair<std::string, Address>> cases{{"etcd0", directory.etcd_client},
                                                           {"etcd0", directory.etcd_peer},
                                                           {"d0", directory.http},
                                                           {"s0", {kLoopback, http_port(pool, "s0")}}};
  for (const auto& [process, address] : cases) {
    pool.signal(process, SIGKILL);
    ASSERT_TRUE(exits(pool, process) && eventually([at = address] { return !is_listening(at); }));
    Descriptor lingering = listen_on(address);
    Child restart(pool.command({"up", "--dir", pool.dir(), "--restart", process}));
    std::this_thread::sleep_for(300ms);
    lingering = Descriptor();
    ASSERT_EQ(restart.wait().code, 0) << restart.err();
    ASSERT_TRUE(eventually([&] { return fetch(pool, "d0", "/health/etcd").code == 0; }));
  }
}

TEST(FailedBind, IsAvoidedBecauseATestKeepsThePortsOfAProcessThatIsDown) {
  const LocalPool pool({"--servers", "2", "--memory", "64MiB", "--directories", "1"});
  const std::string added = pool.add_server();
  pool.signal(added, SIGKILL);
  ASSERT_TRUE(exits(pool, added));
  EXPECT_FALSE(lock_block_of(http_port(pool, added)));
}

TEST(Sigterm, DoesNotDrainTheProcessThatHasTakenOverTheName) {
  std::optional<Child> successor;
  const LocalPool pool({"--servers", "4", "--memory", "64MiB", "--directories", "1"});
  pool.signal("s0", SIGSTOP);
  ASSERT_TRUE(eventually([&] { return server_in(pool, "s0").at("state") == "down"; }));
  PortReservation ports(1);
  const std::string address = next_address(ports);
  successor.emplace(pool.command(
      {"server", "--name", "s0", "--zone", "s0", "--memory", "64MiB", "--shards", "1", "--listen", address}));
  ASSERT_TRUE(eventually([&] {
    const nlohmann::json named = server_in(pool, "s0");
    return named.at("address") == address && named.at("state") == "up";
  }));
  // It wakes up to the signal, before it can learn what has happened.
  pool.signal("s0", SIGTERM);
  pool.signal("s0", SIGCONT);
  ASSERT_TRUE(exits(pool, "s0"));
  EXPECT_EQ(server_in(pool, "s0").at("state"), "up");
}

TEST(SlowHttpClients, BlockNeitherHealthNorTheExit) {
  const LocalPool pool;
  for (const char* process : {"s0", "d0"}) {
    std::list<PlainSocket> slow;
    for (int i = 0; i < 8; ++i) slow.emplace_back(http_port(pool, process)).send("GET /");
    const std::jthread trickle([&](const std::stop_token& stop) {
      for (; !stop.stop_requested(); std::this_thread::sleep_for(50ms)) {
        for (const PlainSocket& client : slow) client.send("a");
      }
    });
    EXPECT_TRUE(eventually([&] { return fetch(pool, process, "/health").code == 0; }));
    pool.signal(process, SIGTERM);
    EXPECT_TRUE(exits(pool, process));
  }
}

TEST(Strangers, TakeAQuarterOfAServersDescriptorsAndStallNoMove) {
  constexpr int kDescriptors = 256;
  std::optional<Child> server;
  const BusyPool pool(3, {"--set", "handshake_timeout=1h"});
  PortReservation ports(2);
  const uint16_t port = ports.take(2);
  Words words{"prlimit", "--nofile=" + std::to_string(kDescriptors)};
  std::ranges::copy(pool.command({"server", "--name", "small", "--zone", "small", "--memory", "128MiB",
                                  "--shards", "2", "--listen", format_address({kLoopback, port})}),
                    std::back_inserter(words));
  pool.json({"rebalance", "--off"});
  server.emplace(words);
  ASSERT_TRUE(eventually([&] {
    const nlohmann::json small = server_in(pool, "small");
    return small != nullptr && small.at("state") == "up";
  }));
  std::list<PlainSocket> strangers;
  for (int i = 0; i < 2 * kDescriptors; ++i) strangers.emplace_back(port + i % 2);
  ASSERT_TRUE(eventually([&] {
    return std::ssize(strangers) - std::ranges::count_if(strangers, &PlainSocket::has_heard) <=
           kDescriptors / 4;
  }));
  pool.json({"replace", "s0", "small", "--wait"});
}

TEST(Memory, AFullServerStaysWithinWhatItsCheckAllowedFor) {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
  GTEST_SKIP() << "a sanitizer's shadow memory counts as the process's";
#endif
  const LocalPool pool({"--servers", "2", "--memory", "256MiB", "--shards", "2", "--directories", "1"});
  pool.json({"bench", "--region", "full", "--size", "256MiB", "--fill-only"});
  pool.json({"replace", "s0", pool.add_server(), "--wait"});
  for (const char* name : {"s0", "s1", "s2"}) {
    const std::string status = file_contents("/proc/" + std::to_string(pool.pid(name)) + "/status");
    const uint64_t peak = std::stoull(status.substr(status.find("VmHWM:") + 6)) * 1024;
    EXPECT_GT(peak, uint64_t{256} << 20U);
    EXPECT_LT(peak, memory_needed({uint64_t{256} << 20U, 2}));
  }
}

TEST(Memory, ThatCannotFitIsRefusedAtTheStart) {
  const std::string all = std::to_string(sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE));
  EXPECT_THAT(run_pagepool({"server", "--memory", all}), FailsWith(2, "does not fit"));
  EXPECT_THAT(run_pagepool({"server", "--memory", all, "--overcommit"}), FailsWith(2, "does not fit"));
  const TemporaryFolder folder;
  const std::string half = std::to_string(read_resources().memory / 2);
  EXPECT_THAT(run_pagepool({"up", "--dir", folder / "pool", "--memory", half}), FailsWith(2, "together"));
}

}  // namespace
}  // namespace pagepool
