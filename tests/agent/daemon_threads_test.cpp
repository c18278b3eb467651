// A real agent of two threads, with this process as a guest of its second.
#include <gmock/gmock.h>

#include <csignal>

#include "pagepool/pagepool.hpp"
#include "runtime/config.h"
#include "tests/support/local_pool.h"

namespace pagepool {
namespace {

class TwoThreads : public testing::Test {
 protected:
  void SetUp() override {
    pool.json({"region", "create", "theirs", "--size", "1MiB"});
    start_agent("joined");
    neighbour.emplace(pool.command({"bench", "--region", "theirs", "--hosts", "2", "--duration", "0"}));
    ASSERT_TRUE(eventually([&] { return listed().size() == 4; }));
    client.emplace(Options{.config = pool.config(), .timeout = 30s});
    region = client->create_region("mine", 1);
    ASSERT_TRUE(client->fetch_add(region, 0, 0, 1).ok());
  }

  void start_agent(const char* awaited, const char* threads = "2") {
    agent.emplace(pool.command({"agent", "--threads", threads, "--state-dir", pool.dir()}));
    ASSERT_TRUE(eventually([&] { return agent->err().find(awaited) != std::string::npos; }));
  }

  [[nodiscard]] nlohmann::json listed() const { return pool.json({"hosts"})["hosts"]; }

  void expect_service_with_no_directory_after_a_restart(const char* threads) {
    const std::vector<DirectoryEntry> directories = load_config(pool.config()).directories;
    for (const DirectoryEntry& entry : directories) pool.signal(entry.name, SIGSTOP);
    agent->signal(SIGTERM);
    agent->wait();
    start_agent("serving", threads);
    const Request addition = client->fetch_add(region, 0, 0, 1);
    for (const DirectoryEntry& entry : directories) pool.signal(entry.name, SIGCONT);
    ASSERT_EQ(addition.status, Status::ok);
    EXPECT_EQ(addition.previous, 1);
  }

  LocalPool pool{{"--servers", "2", "--memory", "64MiB", "--set", "host_lease=30s"}};
  std::optional<Child> agent;
  std::optional<Child> neighbour;
  std::optional<Client> client;
  Region region;
};

TEST_F(TwoThreads, EachProcessHasOneAndTheNextProcessAnother) {
  const nlohmann::json clients = listed();
  EXPECT_EQ(clients[2]["agent"], clients[3]["agent"]);
  EXPECT_NE(clients[3]["agent"], clients[4]["agent"]);
}

TEST_F(TwoThreads, AGuestThatGetsTheOtherAfterARestartNeedsNoDirectory) {
  neighbour.reset();
  expect_service_with_no_directory_after_a_restart("2");
}

TEST_F(TwoThreads, NorDoesOneWhoseThreadARestartRemoves) {
  expect_service_with_no_directory_after_a_restart("1");
}

TEST_F(TwoThreads, WhenOneIsFencedBothJoinAgainAndTheGuestsGoOn) {
  const nlohmann::json before = listed();
  pool.json({"fence", "--id", before[0]["id"].dump()});
  EXPECT_TRUE(eventually([&] {
    const nlohmann::json after = listed();
    return after.size() == before.size() && after[0]["id"] == before[2]["id"];
  }));
  const Request addition = client->fetch_add(region, 0, 0, 1);
  ASSERT_EQ(addition.status, Status::ok);
  EXPECT_EQ(addition.previous, 1);
}

TEST_F(TwoThreads, EachHasANameThatCanBeFenced) {
  const nlohmann::json before = listed();
  EXPECT_EQ(pool.json({"fence", before[1]["name"].get<std::string>()})["host"], before[1]["id"]);
}

TEST(AgentThreads, ThereIsOneByDefault) {
  const LocalPool pool({"--servers", "2", "--memory", "64MiB"});
  const Child agent(pagepool_command({"agent", "--config", pool.config(), "--state-dir", pool.dir()}));
  ASSERT_TRUE(eventually([&] { return agent.err().find("joined") != std::string::npos; }));
  EXPECT_EQ(pool.json({"hosts"})["hosts"].size(), 1);
}

TEST(AgentThreads, NoneOrTooManyAreRefused) {
  const LocalPool pool({"--servers", "2", "--memory", "64MiB"});
  for (const char* count : {"0", "17"})
    EXPECT_THAT(pool.run({"agent", "--threads", count}).err, testing::HasSubstr("must be from 1 to 16"));
}

}  // namespace
}  // namespace pagepool
