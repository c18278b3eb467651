#include "pagepool/pagepool.hpp"
#include "tests/operations/busy_pool.h"

namespace pagepool {
namespace {

Options task(const LocalPool& pool, const std::string& name = "task") {
  return {.config = pool.config(), .name = name, .timeout = 10s};
}

TEST(Takeover, FencesEveryEarlierNamesakeAndNobodyElse) {
  const LocalPool pool;
  Client first(task(pool));
  first.take_over_name();  // With no predecessor.
  Client second(task(pool));
  Client other(task(pool, "task2"));
  Client restarted(task(pool));
  Client later(task(pool));
  const Region region = other.create_region("counts", 1);
  for (Client* client : {&first, &second, &restarted, &later}) client->open_region("counts");

  for (int repeat = 0; repeat < 2; ++repeat) restarted.take_over_name();
  for (Client* client : {&first, &second}) EXPECT_NE(client->fetch_add(region, 0, 0, 100).status, Status::ok);
  for (Client* client : {&other, &later, &restarted})
    EXPECT_EQ(client->fetch_add(region, 0, 0, 1).status, Status::ok);
  EXPECT_EQ(restarted.fetch_add(region, 0, 0, 0).previous, 3);
  EXPECT_EQ(pool.json({"events", "--kind", "host_fenced"}).at("events").size(), 2);
  EXPECT_THAT([&] { first.take_over_name(); },
              testing::Throws<Error>(testing::Property(&Error::status, Status::fenced)));
}

TEST(Takeover, WaitsForAServerThatMayStillTakeThePredecessorsWrites) {
  const LocalPool pool({"--servers", "3", "--memory", "256MiB", "--set", "silence=1min"});
  const Client first(task(pool));
  Options impatient = task(pool);
  impatient.directory_timeout = 2s;
  Client restarted(impatient);
  pool.signal("s1", SIGSTOP);
  EXPECT_THAT([&] { restarted.take_over_name(); },
              testing::Throws<Error>(testing::Property(&Error::status, Status::unavailable)));
  // The predecessor is no longer listed, and a new leader has never known it.
  pool.signal(pool.status().at("leader"), SIGKILL);
  ASSERT_TRUE(eventually([&] { return pool.run({"status"}).code == 0; }));
  EXPECT_THROW(restarted.take_over_name(), Error);
  pool.signal("s1", SIGCONT);
  EXPECT_TRUE(eventually([&] {
    return testing::Value([&] { restarted.take_over_name(); }, testing::Not(testing::Throws<Error>()));
  }));
}

TEST(Takeover, AndAFenceGoByTheJobsOfGuests) {
  const LocalPool pool;
  const Child agent(pool.command({"agent", "--cache", "1MiB"}));
  ASSERT_TRUE(eventually([&] { return agent.err().find("joined the pool") != std::string::npos; }));
  const auto in_job = [&](const std::string& job) {
    Options options = task(pool);
    options.job = job;
    return options;
  };
  const Client first(in_job("17"));
  Client second(in_job("18"));
  second.take_over_name();
  EXPECT_EQ(pool.json({"fence", "--job", "17"}).at("hosts"), 1);
  EXPECT_THAT(pool.run({"fence", "--job", "17"}), FailsWith(1, "no clients"));
  EXPECT_EQ(pool.json({"fence", "task", "--job", "18"}).at("host"), second.id());
}

TEST(Fence, OfANameThatHasGoneWaitsForAServerThatMayStillTakeItsWrites) {
  const LocalPool pool({"--servers", "3", "--memory", "256MiB", "--set", "silence=1min"});
  std::optional<Client> gone(std::in_place, task(pool));
  pool.signal("s1", SIGSTOP);
  gone.reset();
  ASSERT_TRUE(eventually([&] { return pool.json({"hosts"}).at("hosts").empty(); }));
  Words limited = pool.command({"fence", "task"});
  limited.insert(limited.begin(), {"timeout", "1"});
  EXPECT_EQ(Child(limited).wait().code, 124);
  pool.signal("s1", SIGCONT);
  EXPECT_THAT(pool.run({"fence", "task"}), FailsWith(2, "no write of one that has gone can land"));
}

TEST(RequeuedJob, KeepsItsRegionUnlessThatHasAnotherSize) {
  const LocalPool pool;
  const Words create{"region", "create", "r", "--if-missing", "--size", "1MiB"};
  const nlohmann::json made = pool.json(create);
  EXPECT_EQ(pool.json(create), made);
  EXPECT_THAT(pool.run({"region", "create", "r", "--if-missing", "--size", "2MiB"}),
              FailsWith(1, "another size"));
}

TEST(Takeover, AndSamplesOfWaitsPassThroughAnAgent) {
  const LocalPool pool;
  const Child agent(pool.command({"agent", "--cache", "1MiB"}));
  ASSERT_TRUE(eventually([&] { return agent.err().find("joined the pool") != std::string::npos; }));
  Client first(task(pool));
  const Region region = first.create_region("counts", 1);
  Client restarted(task(pool));
  restarted.take_over_name();
  restarted.open_region("counts");
  EXPECT_NE(first.fetch_add(region, 0, 0, 1).status, Status::ok);
  EXPECT_EQ(restarted.fetch_add(region, 0, 0, 1).previous, 0);
  EXPECT_TRUE(pool.json({"hosts"}).at("hosts").back().contains("agent"));
  EXPECT_TRUE(eventually([&] {
    const nlohmann::json regions = pool.json({"top"}).at("regions");
    return !regions.empty() && !regions[0].at("waits").is_null();
  }));
}

}  // namespace
}  // namespace pagepool
