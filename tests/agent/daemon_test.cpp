// Real clients, a real agent and a real pool.
#include <gmock/gmock.h>

#include <csignal>

#include "pagepool/pagepool.hpp"
#include "runtime/agent_address.h"
#include "tests/support/local_pool.h"

namespace pagepool {
namespace {

using testing::HasSubstr;

class Daemon : public testing::Test {
 protected:
  void start_agent() {
    agent.emplace(pool.command({"agent"}));
    ASSERT_TRUE(eventually([&] { return agent->err().find("joined") != std::string::npos; }));
  }

  [[nodiscard]] Options options() const { return {.config = pool.config(), .timeout = 30s}; }

  [[nodiscard]] bool is_guest(const Client& client) const {
    return std::ranges::any_of(pool.json({"hosts"})["hosts"], [&](const nlohmann::json& host) {
      return host["id"] == client.id() && host.contains("agent");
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
  ASSERT_TRUE(eventually([&] { return has_listener(agent_address(wrong)); }));
  Client client(options());
  EXPECT_TRUE(client.write(client.create_region("r", 1), 0, page).ok());
  EXPECT_FALSE(is_guest(client));
}

}  // namespace
}  // namespace pagepool
