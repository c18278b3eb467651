#include <future>

#include "pagepool/pagepool.hpp"
#include "protocol/directory_messages.h"
#include "protocol/peer_messages.h"
#include "runtime/endpoint.h"
#include "runtime/units.h"
#include "tests/operations/busy_pool.h"

namespace pagepool {
namespace {

using testing::HasSubstr;
using testing::Not;

TEST(Fence, ReturnsOnceNoWriteOfTheClientCanLand) {
  const BusyPool pool;
  Client task({.config = pool.config(), .name = "task"});
  Client observer({.config = pool.config(), .timeout = 10s});
  const Region region = task.create_region("counter", 1);
  observer.open_region("counter");
  std::atomic<uint64_t> additions = 0;
  auto adding = std::async(std::launch::async, [&] {
    while (task.fetch_add(region, 0, 0, 1).status != Status::fenced) ++additions;
  });
  ASSERT_TRUE(eventually([&] { return additions > 10; }));

  EXPECT_EQ(pool.json({"fence", "task"}).at("host"), task.id());
  std::array<std::byte, kPageSize> page{};
  const Request at_once = observer.read(region, 0, page);
  ASSERT_EQ(at_once.status, Status::ok);
  adding.get();
  EXPECT_EQ(observer.read(region, 0, page).version, at_once.version);
  EXPECT_THAT(pool.run({"hosts"}).out, Not(HasSubstr("task")));
  EXPECT_THAT(pool.run({"fence", "load"}), FailsWith(1, "id"));  // Eight clients have that name.
}

TEST(Clients, AreListedWithTheirLeases) {
  const LocalPool pool;
  const Client client({.config = pool.config(), .name = "task 7"});
  const auto listed = pool.json({"hosts"}).at("hosts").at(0);
  EXPECT_EQ(listed.at("id"), client.id());
  EXPECT_EQ(listed.at("state"), "live");
  EXPECT_THAT(pool.run({"hosts"}).out, HasSubstr("task 7  live"));
}

/// The pool's file as someone would write it who has only the clients' key, and puts it in the place of
/// `role`.
std::string file_with_only_the_clients_key(const LocalPool& pool, Role role) {
  Config config = load_config(pool.config());
  const auto hosts_key = config.credentials.key(Role::kClient);
  config.credentials.keys = generate_credentials().keys;
  config.credentials.keys.at(raw(role)) = hosts_key;
  const auto path = pool.dir() / "pretender.toml";
  write_text(path, format_config(config));
  return path;
}

TEST(AClientsKey, CanNeitherDrainNorJoinAsAServer) {
  const LocalPool pool;
  PortReservation ports(1);
  EXPECT_THAT(
      run_pagepool({"drain", "s0", "--config", file_with_only_the_clients_key(pool, Role::kOperator)}),
      FailsWith(4, "key"));
  EXPECT_THAT(
      run_pagepool({"server", "--name", "pretender", "--memory", "128MiB", "--listen", next_address(ports),
                    "--shards", "1", "--config", file_with_only_the_clients_key(pool, Role::kServer)}),
      FailsWith(4, "key"));
  EXPECT_EQ(server_in(pool, "s0").at("state"), "up");
  EXPECT_EQ(server_in(pool, "pretender"), nullptr);
}

/// Sends `messages` on a link that has proved `role`, and gives `hear` each answer until it returns true or
/// the link closes.
template <typename... Messages>
void converse(const LocalPool& pool, Role role, const Address& address,
              const std::function<bool(const Frame&)>& hear, const Messages&... messages) {
  struct Listener final : Machine {
    void on_accept(LinkId /*link*/, Role /*role*/, Instant /*now*/) override {}
    void on_frame(LinkId /*link*/, const Frame& frame, Instant /*now*/) override {
      if (hear(frame)) loop.stop();
    }
    void on_close(LinkId /*link*/, CloseReason /*reason*/, Instant /*now*/) override { loop.stop(); }
    Instant on_turn(Instant /*now*/) override { return kNever; }
    Loop loop;
    std::function<bool(const Frame&)> hear;
  } listener;
  listener.hear = hear;
  Endpoint endpoint(listener.loop, load_config(pool.config()), role);
  endpoint.attach(listener);
  const LinkId link = endpoint.dial(address);
  (endpoint.send(link, messages), ...);
  listener.loop.run();
}

template <typename... Messages>
bool is_answered(const LocalPool& pool, Role role, const Address& address, const Messages&... messages) {
  bool answered = false;
  converse(
      pool, role, address, [&](const Frame& /*frame*/) { return answered = true; }, messages...);
  return answered;
}

/// What one shard would say to the one at `server`. Any client is told enough to say it too.
PeerHello hello_for(const LocalPool& pool, const Address& directory, const Address& server) {
  PeerHello hello;
  const auto on_members = [&](const Members& all) {
    for (const Member& member : all.members) {
      (member.address == server ? hello.to : hello.from) = member.id;
      (member.address == server ? hello.process : hello.own_process) = member.process;
    }
  };
  const auto hear = [&](const Frame& frame) {
    return !dispatch<Enrolled>(frame, [&](const Enrolled& enrolled) { hello.life = enrolled.at.life; }) &&
           dispatch<Members>(frame, on_members);
  };
  converse(pool, Role::kClient, directory, hear, Enrol{"curious", 1});
  return hello;
}

TEST(AClientsLink, CarriesNoMessageOfAnOperatorAServerOrAReplica) {
  const LocalPool pool({"--servers", "2", "--shards", "1", "--directories", "1"});
  const Address directory = load_config(pool.config()).directories[0].address;
  const AdminCall call{R"({"command": "status"})"};
  EXPECT_TRUE(is_answered(pool, Role::kOperator, directory, call));
  EXPECT_FALSE(is_answered(pool, Role::kClient, directory, call));

  const Address server = parse_address(server_in(pool, "s0").at("address").get<std::string>());
  const PeerHello hello = hello_for(pool, directory, server);
  const Ping heartbeat{};  // Any other would have to know the round that the two shards have reached.
  EXPECT_FALSE(is_answered(pool, Role::kClient, server, hello, heartbeat));
  EXPECT_TRUE(is_answered(pool, Role::kServer, server, hello, heartbeat));

  const Join join{.profile = {.server = "third", .zone = "z", .address = server, .capacity_pages = 1024},
                  .process = 1};
  EXPECT_FALSE(is_answered(pool, Role::kClient, directory, join));
  EXPECT_TRUE(is_answered(pool, Role::kServer, directory, join));
}

TEST(BadInput, IsNamedAndChangesNothing) {
  const LocalPool pool;
  // It stays, since a client's leaving changes the table again a moment later.
  Client client({.config = pool.config(), .timeout = 30s});
  std::ignore = client.create_region("data", 256);
  const std::vector<std::tuple<Words, int, std::string>> cases{
      {{"drain", "s9"}, 2, "s9"},
      {{"drain", "s0", "--rate", "fast"}, 2, "fast"},
      {{"drain", "s0", "--rate", "400"}, 2, "unit"},
      {{"drain", "s0", "--batch", "0"}, 2, "--batch"},
      {{"drain", "s0", "--pause", "--resume"}, 2, "--pause"},
      {{"drain", "s0", "--cancel", "--wait"}, 2, "--cancel"},
      {{"drain", "s0", "--resume"}, 1, "not draining"},
      {{"drain", "\xff"}, 2, "server"},
      {{"replace", "s0", "s9"}, 2, "s9"},
      {{"rebalance", "--on", "--off"}, 2, "--on"},
      {{"locate", "date", "0"}, 2, "date"},
      {{"locate", "data", "256"}, 2, "256"},
      {{"move", "data", "0", "--to", "s9"}, 2, "s9"},
      {{"fence", "nobody"}, 2, "nobody"},
      {{"declare-dead", "s9"}, 2, "s9"},
      {{"directory", "--name", "d9"}, 2, "d9"},
      {{"directory", "--name", "d0"}, 2, "in use"}};
  const auto before = pool.status().at("table_index");
  for (const auto& [words, code, cause] : cases) {
    EXPECT_THAT(pool.run(words), FailsWith(code, cause)) << testing::PrintToString(words);
  }
  EXPECT_EQ(pool.status().at("table_index"), before);
}

}  // namespace
}  // namespace pagepool
