// events, top, and what `region list` tells.
#include <fstream>
#include <thread>

#include "pagepool/pagepool.hpp"
#include "runtime/config.h"
#include "tests/operations/busy_pool.h"

namespace pagepool {
namespace {

using nlohmann::json;
using testing::ContainsRegex;
using testing::HasSubstr;

json events_of(const LocalPool& pool, const std::string& kind) {
  return pool.json({"events", "--kind", kind, "--last", "0"}).at("events");
}

Finished run_as(const LocalPool& pool, const std::string& user, const Words& arguments) {
  Words words{"env", "-u", "SUDO_USER", "USER=" + user};
  std::ranges::copy(pool.command(arguments), std::back_inserter(words));
  return Child(words).wait();
}

void kill_leader(const LocalPool& pool) {
  const std::string leader = pool.status().at("leader");
  pool.signal(leader, SIGKILL);
  ASSERT_TRUE(eventually([&] { return pool.run({"status"}).code == 0; }));
}

json named(const json& rows, const std::string& name) {
  for (const json& row : rows) {
    if (row.at("name") == name) return row;
  }
  return nullptr;
}

json listed(const LocalPool& pool, const std::string& name) {
  return named(pool.json({"region", "list"}).at("regions"), name);
}

int64_t unix_s() { return std::chrono::system_clock::now().time_since_epoch() / 1s; }

TEST(Events, SayWhoDidWhatAndWhenAfterAChangeOfLeader) {
  const LocalPool pool;
  const int64_t began = unix_s();
  const Client task({.config = pool.config(), .name = "task"});
  for (const Words& words : std::vector<Words>{{"region", "create", "kmers", "--size", "1MiB"},
                                               {"drain", "s0", "--wait"},
                                               {"drain", "s0", "--cancel"},
                                               {"fence", "task"},
                                               {"region", "drop", "kmers"}}) {
    ASSERT_EQ(run_as(pool, "alice", words).code, 0);
  }
  kill_leader(pool);
  uint64_t last = 0;
  for (const char* kind :
       {"region_created", "drain_started", "drain_cancelled", "host_fenced", "region_dropped"}) {
    const json events = events_of(pool, kind);
    ASSERT_EQ(events.size(), 1) << kind;
    EXPECT_THAT(events[0].at("caller").get<std::string>(), testing::StartsWith("alice@"));
    EXPECT_THAT(events[0].at("unix_ms").get<int64_t>() / 1000,
                testing::AllOf(testing::Ge(began), testing::Le(unix_s())));
    EXPECT_LT(std::exchange(last, events[0].at("number")), events[0].at("number"));
  }
  EXPECT_EQ(events_of(pool, "drain_finished").at(0).at("caller"), nullptr);
  EXPECT_GE(events_of(pool, "leader").size(), 2);
  EXPECT_THAT(pool.run({"events"}).out,
              ContainsRegex("region_dropped +kmers \\(256 pages\\) is dropped, by alice@"));
  EXPECT_EQ(pool.json({"events", "--last", "2"}).at("events").size(), 2);
  EXPECT_EQ(pool.json({"events", "--since", "1ns", "--kind", "region"}).at("events").size(), 0);
}

TEST(Events, TellOfLostPagesAsTheyComeAndOutlastAFloodOfAnotherKind) {
  const LocalPool pool({"--servers", "2", "--memory", "256MiB"});
  pool.json({"region", "create", "kmers", "--size", "1MiB"});
  const Child follower(pool.command({"events", "--follow"}));
  for (const char* server : {"s0", "s1"}) pool.signal(server, SIGKILL);
  for (const char* server : {"s0", "s1"})
    ASSERT_TRUE(eventually([&] { return run_as(pool, "bob", {"declare-dead", server, "--yes"}).code == 0; }));
  ASSERT_TRUE(
      eventually([&] { return testing::Value(follower.out(), HasSubstr("pages of kmers are lost")); }));
  EXPECT_THAT(follower.out(), HasSubstr("s1 is declared dead, by bob@"));

  for (const char* server : {"s0", "s1"}) pool.restart(server);
  Client client({.config = pool.config()});
  for (int made = 0; made < 210; ++made) client.create_region("small" + std::to_string(made), 1);
  const json created = events_of(pool, "region_created");
  EXPECT_EQ(created.size(), 200);
  EXPECT_EQ(created.back().at("text"), "small209 (1 pages) is made");
  EXPECT_FALSE(events_of(pool, "pages_lost").empty());
}

TEST(Regions, ShowTheirMakerAndLastUse) {
  const LocalPool pool;
  const int64_t began = unix_s();
  Client client({.config = pool.config(), .name = "loader"});
  const Region used = client.create_region("used", 1);
  ASSERT_EQ(run_as(pool, "alice", {"region", "create", "idle", "--size", "1"}).code, 0);
  kill_leader(pool);
  const json idle = listed(pool, "idle");
  EXPECT_THAT(idle.at("maker").get<std::string>(), ContainsRegex("^alice@.*pagepool"));
  EXPECT_THAT(idle.at("made_unix_s").get<int64_t>(),
              testing::AllOf(testing::Ge(began), testing::Le(unix_s())));
  EXPECT_EQ(idle.at("expires_in_s"), nullptr);
  ASSERT_TRUE(eventually([&] { return unix_s() > idle.at("made_unix_s").get<int64_t>() + 1; }));
  ASSERT_EQ(client.fetch_add(used, 0, 0, 1).status, Status::ok);
  EXPECT_TRUE(eventually([&] { return listed(pool, "used").at("used_unix_s") > idle.at("made_unix_s"); }));
  EXPECT_EQ(listed(pool, "idle").at("used_unix_s"), idle.at("made_unix_s"));
  EXPECT_THAT(pool.run({"region", "list"}).out,
              ContainsRegex("used +4 KiB +1 +writable .* s ago +never .*loader"));
}

TEST(Regions, ExpireOnlyIfToldToAndEvenAfterAChangeOfLeader) {
  const LocalPool pool;
  pool.json({"region", "create", "plain", "--size", "1MiB"});
  for (const char* name : {"spared", "extended", "doomed"})
    pool.json({"region", "create", name, "--size", "1MiB", "--expire", "1h"});
  EXPECT_NEAR(listed(pool, "spared").at("expires_in_s").get<double>(), 3600, 100);
  pool.json({"region", "expire", "spared", "never"});
  pool.json({"region", "expire", "extended", "7d"});
  pool.json({"region", "expire", "doomed", "2s"});
  kill_leader(pool);
  ASSERT_TRUE(eventually([&] { return listed(pool, "doomed") == nullptr; }));
  EXPECT_THAT(events_of(pool, "region_dropped").at(0).at("text").get<std::string>(),
              HasSubstr("it has expired"));
  EXPECT_EQ(pool.status().at("regions"), 3);
  EXPECT_EQ(listed(pool, "spared").at("expires_in_s"), nullptr);
  EXPECT_NEAR(listed(pool, "extended").at("expires_in_s").get<double>(), 7 * 24 * 3600, 100);
  EXPECT_THAT(pool.run({"region", "expire", "plain", "0"}), FailsWith(2, "or never"));
  EXPECT_THAT(pool.run({"region", "expire", "plain", "9999d"}), FailsWith(2, "ten years"));
  EXPECT_THAT(pool.run({"region", "expire", "doomed", "1h"}), FailsWith(1, "no region named doomed"));
}

TEST(Top, NamesTheServerThatHurtsTheJobsAndTheHotPage) {
  // Among four, a server that is stopped again and again would be throttled, and hand its pages over.
  const LocalPool pool(
      {"--servers", "3", "--memory", "256MiB", "--set", "read_lease=2s", "--set", "silence=10s"});
  pool.json({"rebalance", "--off"});
  Client busy({.config = pool.config(), .name = "greedy-17", .timeout = 30s});
  Client light({.config = pool.config(), .name = "light", .timeout = 30s});
  const Region hot = busy.create_region("hot", 1);
  const Region cold = light.create_region("cold", 1024);
  const json place = pool.json({"locate", "hot", "0"});
  uint64_t page = 0;
  std::string slow;
  for (; slow.empty() || slow == place.at("primary") || slow == place.at("backup"); page += 8)
    slow = pool.json({"locate", "cold", std::to_string(page + 8)}).at("primary");

  std::array<std::byte, kPageSize> bytes{};
  const std::jthread greedy([&, own = bytes](const std::stop_token& stop) mutable {
    while (!stop.stop_requested()) std::ignore = busy.read(hot, 0, own);
  });
  json top;
  ASSERT_TRUE(eventually([&] {
    pool.signal(slow, SIGSTOP);
    const std::jthread waker([&] {
      std::this_thread::sleep_for(300ms);
      pool.signal(slow, SIGCONT);
    });
    EXPECT_EQ(light.read(cold, page, bytes).status, Status::ok);
    top = pool.json({"top"});
    return top.at("jobs").size() == 2 && top.at("regions").size() == 2 && !top.at("hot_pages").empty() &&
           named(top.at("jobs"), "light").at("waits").at("p99_us") > 250'000;
  })) << top;
  EXPECT_EQ(top.at("jobs").at(0).at("name"), "greedy");
  EXPECT_EQ(top.at("regions").at(0).at("name"), "hot");
  EXPECT_GT(named(top.at("servers"), slow).at("waits").at("p99_us"), 250'000);
  EXPECT_GT(named(top.at("regions"), "cold").at("waits").at("p99_us"), 250'000);
  EXPECT_LT(named(top.at("servers"), place.at("primary")).at("waits").at("p50_us"), 100'000);
  EXPECT_EQ(top.at("hot_pages").at(0).at("server"), place.at("primary"));
  EXPECT_THAT(pool.run({"top"}).out, ContainsRegex("\nlight +[0-9]+ +[0-9.]+ m?s"));
  EXPECT_THAT(fetch(pool, pool.status().at("leader"), "/metrics").out,
              HasSubstr("pagepool_job_p99_seconds{name=\"light\"} "));
}

TEST(Top, NamesABulkWriterAndTheLightJobBesideItAlsoToThatJob) {
  const LocalPool pool({"--servers", "3", "--memory", "256MiB", "--directories", "1"});
  const Child agent(pool.command({"agent"}));
  ASSERT_TRUE(eventually([&] { return agent.err().find("joined the pool") != std::string::npos; }));
  const std::string host_file = pool.dir() / "host.toml";
  std::ofstream(host_file) << format_config(load_config(pool.config()).limited_to(Role::kClient));
  std::filesystem::permissions(host_file, std::filesystem::perms::owner_read);
  const auto in_job = [&](const std::string& job, const Words& arguments) {
    Words words{"env", "PAGEPOOL_JOB=" + job};
    std::ranges::copy(pool.command(arguments), std::back_inserter(words));
    std::ranges::replace(words, pool.config(), host_file);
    return words;
  };
  const auto load = [&](const std::string& job, const Words& options) {
    Words words{"bench", "--region", job, "--size", "4MiB", "--duration", "0", "--timeout", "60s"};
    words.insert(words.end(), options.begin(), options.end());
    return in_job(job, words);
  };
  const Child light(load("light", {"--small", "--reads", "1", "--blocking"}));
  const Child bulk(load("bulk", {"--reads", "0", "--depth", "128"}));
  json top;
  ASSERT_TRUE(eventually([&] {
    top = pool.json({"top"});
    return top.at("heaviest_job") == "bulk" && top.at("held_up_job") == "light" &&
           named(top.at("jobs"), "light").at("reads_per_s") > 0 &&
           named(top.at("jobs"), "bulk").at("writes_per_s") > 0;
  })) << top
      << light.err() << bulk.err();
  const json writer = named(top.at("jobs"), "bulk");
  EXPECT_NEAR(writer.at("written_bytes_per_s").get<double>() / kPageSize,
              writer.at("writes_per_s").get<double>(), 1);
  EXPECT_EQ(named(top.at("jobs"), "light").at("written_bytes_per_s"), 0);

  const Finished own = Child(in_job("light", {"top"})).wait();
  EXPECT_THAT(own.out, HasSubstr("Free: 248 MiB.\nMost load: bulk")) << own;
  EXPECT_THAT(own.out, ContainsRegex("\nlight +[0-9]+ +0 "));
  EXPECT_THAT(Child(in_job("", {"top", "--job", "typo"})).wait().out, HasSubstr("No job named typo"));
  EXPECT_THAT(Child(in_job("", {"top"})).wait(), FailsWith(2, "give --job"));
  EXPECT_THAT(fetch(pool, "d0", "/metrics").out,
              HasSubstr("pagepool_job_own_waiting_ratio{name=\"light\"} "));
}

}  // namespace
}  // namespace pagepool
