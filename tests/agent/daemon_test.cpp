// Real clients, a real agent and a real pool.
#include <gmock/gmock.h>

#include <sys/socket.h>
#include <sys/un.h>

#include <csignal>

#include "pagepool/pagepool.hpp"
#include "runtime/agent_address.h"
#include "runtime/links/local_listeners.h"
#include "runtime/links/sockets.h"
#include "tests/support/local_pool.h"

namespace pagepool {
namespace {

using testing::HasSubstr;

class Daemon : public testing::Test {
 protected:
  void start_agent(const char* awaited = "joined") {
    agent.emplace(pool.command({"agent", "--threads", "1", "--state-dir", pool.dir()}));
    ASSERT_TRUE(eventually([&] { return agent->err().find(awaited) != std::string::npos; }));
  }

  void signal_directories(int number) const {
    for (const DirectoryEntry& entry : load_config(pool.config()).directories)
      pool.signal(entry.name, number);
  }

  /// What a client that cannot join is told.
  static std::string error_of(const std::string& config) {
    try {
      const Client client({.config = config, .directory_timeout = 1s});
      return "it joined";
    } catch (const Error& error) {
      return error.what();
    }
  }

  [[nodiscard]] Options options() const { return {.config = pool.config(), .timeout = 30s}; }

  [[nodiscard]] bool is_guest(const Client& client) const {
    return std::ranges::any_of(pool.json({"hosts"})["hosts"], [&](const nlohmann::json& listed) {
      return listed["id"] == client.id() && listed.contains("agent");
    });
  }

  [[nodiscard]] auto sockets_of_server() const {
    const std::filesystem::directory_iterator files("/proc/" + std::to_string(pool.pid("s0")) + "/fd");
    return std::distance(begin(files), end(files));
  }

  LocalPool pool{{"--servers", "2", "--shards", "2", "--memory", "256MiB", "--set", "host_lease=30s"}};
  std::optional<Child> agent;
  std::array<std::byte, kPageSize> page{};
};

TEST_F(Daemon, AGuestSavesASnapshotAndTheCacheTakesNoneOfItsPages) {
  start_agent();
  Client client(options());
  ASSERT_TRUE(is_guest(client));
  const Region region = client.create_region("pages", 8);
  ASSERT_TRUE(client.write(region, 3, page).ok());
  const uint64_t snapshot = client.take_snapshot({"pages"});
  ASSERT_TRUE(client.write(region, 3, page).ok());
  client.seal(region);
  const std::string folder = pool.dir() / "saved";
  client.save_snapshot(snapshot, folder);
  EXPECT_EQ(client.read(region, 3, page).version, 2U);
  client.restore(folder, "copy");
  EXPECT_EQ(client.read(client.open_region("copy"), 3, page).version, 1U);
}

TEST_F(Daemon, GuestsShareItsSocketsAndEachHasItsOwnWrites) {
  start_agent();
  Client first(options());
  const Region region = first.create_region("r", 4);
  ASSERT_TRUE(first.fetch_add(region, 0, 0, 1).ok());
  const auto sockets = sockets_of_server();
  std::deque<Client> guests;
  for (uint64_t count = 1; count <= 64; ++count) {
    Client& guest = guests.emplace_back(options());
    EXPECT_EQ(guest.fetch_add(guest.open_region("r"), 0, 0, 1).previous, count);
  }
  EXPECT_LT(sockets_of_server(), sockets + 16);
  EXPECT_TRUE(is_guest(guests.back()));

  pool.json({"fence", "--id", std::to_string(guests.front().id())});
  EXPECT_EQ(guests.front().read(region, 0, page).status, Status::fenced);
  guests.back().drop_region("r");
  EXPECT_EQ(first.read(region, 0, page).status, Status::no_region);
}

TEST_F(Daemon, AGuestHearsOfAGrowthUnasked) {
  Client direct(options());
  const Region region = direct.create_region("r", 4);
  start_agent();
  Client guest(options());
  ASSERT_TRUE(is_guest(guest));
  guest.open_region("r");
  guest.list_regions();  // By its answer, the directory knows that the agent follows the region.
  const Region grown = direct.grow(region, 4000);
  guest.create_region("other", 1);  // Its answer comes after the news.
  signal_directories(SIGKILL);
  EXPECT_EQ(guest.read(grown, 3999, page).status, Status::ok);
}

TEST_F(Daemon, AWriteInDoubtIsResolvedThroughTheNextAgent) {
  start_agent();
  Client client(options());
  const Region region = client.create_region("r", 4);
  ASSERT_TRUE(client.fetch_add(region, 0, 0, 1).ok());
  agent->signal(SIGSTOP);
  Request addition = Request::fetch_add(region, 0, 0, 1);
  addition.timeout = 50ms;
  ASSERT_TRUE(eventually([&] { return client.run(addition) == Status::in_doubt; }));
  start_agent();
  addition.timeout = 30s;
  EXPECT_EQ(client.run(addition), Status::ok);
  EXPECT_EQ(client.fetch_add(region, 0, 0, 0).previous, addition.previous + 1);
}

TEST_F(Daemon, AGuestKeepsItsLeaseAndItsWritesAsTheSettingsChange) {
  start_agent();
  Client client(options());
  const Region region = client.create_region("r", 4);
  uint64_t count = 0;
  for (const char* setting : {"host_lease=4s", "read_lease=0s", "host_lease=5min", "host_lease=5s"}) {
    Child change(pool.command({"settings", "--set", setting}));
    for (const Instant end = clock_now() + 300ms; clock_now() < end;) {
      const Request addition = client.fetch_add(region, 0, 0, 1);
      ASSERT_EQ(addition.status, Status::ok);
      ASSERT_EQ(addition.previous, count++);
    }
    EXPECT_EQ(change.wait().code, 0);
  }
  EXPECT_TRUE(is_guest(client));
}

TEST_F(Daemon, AFencedAgentJoinsAgainAndItsGuestsGoOn) {
  start_agent();
  Client client(options());
  const Region region = client.create_region("r", 4);
  pool.json({"fence", "--id", pool.json({"hosts"})["hosts"][0]["id"].dump()});
  EXPECT_TRUE(client.write(region, 0, page).ok());
}

TEST_F(Daemon, ASecondIsRefusedAndSoIsAWrongKey) {
  start_agent();
  const Finished second = pool.run({"agent"});
  EXPECT_EQ(second.code, 1);
  EXPECT_THAT(second.err, HasSubstr("already has an agent"));

  Config wrong = load_config(pool.config());
  wrong.credentials.keys[0] = random_value<Key>();
  write_text(pool.dir() / "wrong.toml", format_config(wrong));
  try {
    const Client stranger({.config = pool.dir() / "wrong.toml"});
    ADD_FAILURE() << "it joined";
  } catch (const Error& error) {
    EXPECT_EQ(error.status(), Status::denied);
  }
}

TEST_F(Daemon, AnAgentWithAnotherKeyIsPassedOver) {
  Config wrong = load_config(pool.config());
  wrong.credentials.keys[0] = random_value<Key>();
  write_text(pool.dir() / "wrong.toml", format_config(wrong));
  const Child impostor(pagepool_command({"agent", "--config", pool.dir() / "wrong.toml"}));
  ASSERT_TRUE(
      eventually([&] { return holder_of(agent_address(wrong), wrong.credentials) == Holder::kAgent; }));
  Client client(options());
  EXPECT_TRUE(client.write(client.create_region("r", 1), 0, page).ok());
  EXPECT_FALSE(is_guest(client));
  EXPECT_THAT(pool.run({"region", "list"}).err, HasSubstr("connected directly: this machine's agent"));
}

TEST_F(Daemon, AClientOfAnotherPoolWithTheSameKeysIsNotServed) {
  start_agent();
  Client(options()).create_region("r", 1);
  const LocalPool other({"--servers", "2", "--memory", "64MiB"});
  Config twin = load_config(other.config());
  twin.credentials = load_config(pool.config()).credentials;
  for (const bool is_required : {false, true}) {
    twin.require_agent = is_required;
    write_text(other.dir() / "twin.toml", format_config(twin));
    const std::string error = error_of(other.dir() / "twin.toml");
    EXPECT_THAT(error,
                HasSubstr(is_required ? "does not name" : format_address(twin.directories[0].address)));
  }
}

TEST_F(Daemon, GuestsGoOnThroughRestartsWhileNoDirectoryAnswers) {
  start_agent();
  Client client(options());
  const Region region = client.create_region("r", 4);
  ASSERT_TRUE(client.fetch_add(region, 0, 0, 1).ok());
  const nlohmann::json id = pool.json({"hosts"})["hosts"][0]["id"];
  signal_directories(SIGSTOP);
  uint64_t count = 1;
  for (const int number : {SIGTERM, SIGKILL, SIGKILL}) {
    agent->signal(number);
    agent->wait();
    start_agent("serving");
    const Request addition = client.fetch_add(region, 0, 0, 1);
    ASSERT_EQ(addition.status, Status::ok);
    EXPECT_EQ(addition.previous, count++);
  }
  signal_directories(SIGCONT);
  EXPECT_EQ(client.list_regions().size(), 1);
  const nlohmann::json listed = pool.json({"hosts"})["hosts"];
  EXPECT_EQ(listed.size(), 2);
  EXPECT_EQ(listed[0]["id"], id);
  EXPECT_THAT(listed[0]["name"].get<std::string>(), testing::EndsWith(std::to_string(agent->pid())));
}

TEST_F(Daemon, GuestsGoOnThoughTheAddressAndTheStateFilesNameAreTakenInARestart) {
  start_agent();
  Client client(options());
  const Region region = client.create_region("r", 4);
  const auto stop_agent = [&] {
    agent->signal(SIGTERM);
    agent->wait();
  };
  stop_agent();
  const Descriptor squatter = bind_to(agent_address(load_config(pool.config())));
  std::vector<std::filesystem::path> state_files;
  for (const auto& entry : std::filesystem::directory_iterator(pool.dir())) {
    if (entry.path().filename().string().starts_with("pagepool.")) state_files.push_back(entry);
  }
  ASSERT_EQ(state_files.size(), 1);
  std::filesystem::remove(state_files[0]);
  std::filesystem::create_directory(state_files[0]);
  start_agent();
  EXPECT_TRUE(client.write(client.open_region("r"), 0, page).ok());
  EXPECT_TRUE(is_guest(Client(options())));
  EXPECT_THAT(pool.run({"agent"}).err, HasSubstr("already has an agent"));

  stop_agent();
  signal_directories(SIGSTOP);
  start_agent("serving");
  EXPECT_TRUE(client.write(region, 0, page).ok());
  signal_directories(SIGCONT);
}

TEST_F(Daemon, OneThatWasFencedWhileAwayJoinsAfreshAndOneWithNoGuestsLeaves) {
  start_agent();
  std::optional<Client> client(options());
  const Region region = client->create_region("r", 4);
  agent->signal(SIGTERM);
  agent->wait();
  pool.json({"fence", "--id", pool.json({"hosts"})["hosts"][0]["id"].dump()});
  start_agent();
  EXPECT_TRUE(client->write(region, 0, page).ok());
  client.reset();
  ASSERT_TRUE(eventually([&] { return pool.json({"hosts"})["hosts"].size() == 1; }));
  agent->signal(SIGTERM);
  EXPECT_TRUE(eventually([&] { return pool.json({"hosts"})["hosts"].empty(); }));
}

TEST_F(Daemon, KeepsItsStateForALiveGuestThatHasNoLink) {
  pool.json({"region", "create", "r", "--size", "1MiB"});
  start_agent();
  const nlohmann::json first = pool.json({"hosts"})["hosts"][0]["id"];
  Child guest(pool.command({"bench", "--region", "r", "--hosts", "1", "--duration", "0"}));
  {
    Client watcher(options());
    ASSERT_TRUE(eventually([&] { return watcher.count_written(watcher.open_region("r")) > 0; }));
  }
  guest.signal(SIGSTOP);
  siginfo_t stopped{};
  ASSERT_EQ(waitid(P_PID, guest.pid(), &stopped, WSTOPPED), 0);
  for (int restart = 0; restart < 2; ++restart) {
    agent->signal(SIGTERM);
    agent->wait();
    start_agent();
  }
  EXPECT_THAT(agent->err(), HasSubstr("as client " + first.dump() + "\n"));
}

TEST_F(Daemon, KeepsItsGuestsOffThreadsThatItGainsWithNoDirectory) {
  start_agent();
  Client guest(options());
  const Region region = guest.create_region("r", 256);
  Child other(pool.command({"bench", "--region", "r", "--hosts", "1", "--duration", "0"}));
  const auto writes = [&] {
    uint64_t sum = 0;
    for (uint64_t number = 0; number < region.pages; ++number) {
      const Request read = guest.read(region, number, page);
      if (!read.ok()) return uint64_t{0};
      sum += read.version;
    }
    return sum;
  };
  ASSERT_TRUE(eventually([&] { return writes() > 0; }));
  signal_directories(SIGKILL);
  agent->signal(SIGTERM);
  agent->wait();
  agent.emplace(pool.command({"agent", "--threads", "2", "--state-dir", pool.dir()}));
  const uint64_t before = writes();
  ASSERT_GT(before, 0);
  EXPECT_TRUE(eventually([&] { return writes() > before; }));
}

TEST_F(Daemon, AClientThatCannotJoinIsToldWhatAilsTheAgent) {
  // A signal takes a moment to stop every thread.
  const auto comes_to_say = [&](const char* words) {
    return eventually([&] { return error_of(pool.config()).find(words) != std::string::npos; });
  };
  write_text(pool.dir() / "strict.toml", "require_agent = true\n" + read_text(pool.config()));
  EXPECT_THAT(error_of(pool.dir() / "strict.toml"), HasSubstr("is not running"));
  start_agent();
  EXPECT_TRUE(is_guest(Client({.config = pool.dir() / "strict.toml"})));
  agent->signal(SIGSTOP);
  EXPECT_TRUE(comes_to_say("may be stopped"));
  agent->signal(SIGCONT);
  signal_directories(SIGSTOP);
  EXPECT_TRUE(comes_to_say("cannot reach the pool"));
  signal_directories(SIGCONT);
}

TEST_F(Daemon, TellsSystemdOnceItListens) {
  const std::string path = pool.dir() / "notify";
  sockaddr_un address{.sun_family = AF_UNIX};
  path.copy(address.sun_path, sizeof address.sun_path - 1);
  const Descriptor manager(socket(AF_UNIX, SOCK_DGRAM | SOCK_NONBLOCK, 0));
  ASSERT_EQ(bind(manager.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address), 0);
  Words words = pool.command({"agent", "--threads", "1", "--state-dir", pool.dir()});
  words.insert(words.begin(), {"env", "NOTIFY_SOCKET=" + path});
  agent.emplace(words);
  std::array<char, 64> said{};
  ASSERT_TRUE(eventually([&] { return recv(manager.get(), said.data(), said.size() - 1, 0) > 0; }));
  EXPECT_STREQ(said.data(), "READY=1");
  EXPECT_TRUE(is_guest(Client(options())));
}

TEST_F(Daemon, ACacheThatCannotFitIsRefused) {
  const Finished refused = pool.run({"agent", "--cache", "100TiB"});
  EXPECT_NE(refused.code, 0);
  EXPECT_THAT(refused.err, HasSubstr("--cache can be at most"));
}

TEST(DeadGuests, AreRetiredAfterTheirLeaseButStoppedOnesStayUntilTheirJobIsFenced) {
  const LocalPool pool({"--servers", "2", "--memory", "64MiB", "--set", "host_lease=2s"});
  const Child agent(pool.command({"agent", "--threads", "1", "--state-dir", pool.dir()}));
  ASSERT_TRUE(eventually([&] { return agent.err().find("joined") != std::string::npos; }));
  pool.json({"region", "create", "r", "--size", "1MiB"});
  const auto clients = [&] { return pool.json({"hosts"})["hosts"].size(); };
  Words words = pool.command({"bench", "--region", "r", "--reads", "1", "--hosts", "3", "--duration", "0"});
  Child killed(words);
  words.insert(words.begin(), {"env", "PAGEPOOL_JOB=17"});
  const Child stopped(words);
  ASSERT_TRUE(eventually([&] { return clients() == 7; }));
  stopped.signal(SIGSTOP);
  killed.signal(SIGKILL);
  killed.wait();
  ASSERT_TRUE(eventually([&] { return clients() == 4; }));
  EXPECT_NE(pool.run({"fence", "--job", "1"}).code, 0);
  EXPECT_EQ(pool.json({"fence", "--job", "17"})["hosts"], 3);
  EXPECT_EQ(clients(), 1);
}

}  // namespace
}  // namespace pagepool
