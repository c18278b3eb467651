#include <fmt/format.h>

#include "pagepool/pagepool.hpp"
#include "tests/operations/busy_pool.h"

namespace pagepool {
namespace {

using nlohmann::json;
using testing::ContainsRegex;
using testing::HasSubstr;
using testing::Not;

/// A server of a BusyPool takes 16 s to drain at this rate.
const std::string kSlowly = "1MB/s";

/// The load goes on, and the pool checks its pages, after this.
void switch_off(const LocalPool& pool, const std::string& name) {
  const json server = server_in(pool, name);
  EXPECT_EQ(server.at("state"), "drained");
  EXPECT_EQ(server.at("copies"), 0);
  pool.signal(name, SIGKILL);
  EXPECT_TRUE(exits(pool, name));
  EXPECT_EQ(pool.run({"status", "--check"}).code, 0);
}

TEST(Drain, SaysSafeToSwitchOffOnceNoCopyIsLeft) {
  const BusyPool pool;
  const Finished drained = pool.run({"drain", "s1", "--rate", "20MB/s", "--wait"});
  EXPECT_EQ(drained.out, "s1 is drained and safe to switch off.\n") << drained.err;
  EXPECT_THAT(drained.err, HasSubstr("100%"));
  EXPECT_THAT(drained.err, Not(HasSubstr("\r")));
  switch_off(pool, "s1");
}

TEST(Drain, OnATerminalRedrawsABarWithRateAndTimeLeft) {
  const BusyPool pool;
  const std::string words =
      fmt::format("'{}'", fmt::join(pool.command({"drain", "s1", "--rate", "10MB/s", "--wait"}), "' '"));
  const Finished shown = Child({"script", "--quiet", "--return", "--command", words, "/dev/null"}).wait();
  EXPECT_EQ(shown.code, 0);
  EXPECT_THAT(shown.out, ContainsRegex("\rs1 \\[#+\\.+\\] +[0-9]+%  [0-9.]+ .B/s, [0-9]+:[0-9]{2} to go"));
}

TEST(Drain, MovesPagesSinglyWithABatchOfOne) {
  const LocalPool pool;
  pool.json({"bench", "--region", "small", "--size", "1MiB", "--fill-only"});
  const std::string server = pool.json({"locate", "small", "0"}).at("primary");
  const uint64_t changes = pool.status().at("table_index");
  const uint64_t primaries = server_in(pool, server).at("primaries");
  pool.json({"drain", server, "--batch", "1", "--wait"});
  EXPECT_GE(pool.status().at("table_index"), changes + 2 * primaries);  // An intent and a publish each.
  switch_off(pool, server);
  pool.json({"bench", "--region", "small", "--filled", "--duration", "300ms"});
}

/// How many revocations the server sends while it is drained, and how many primaries it had. A client holds
/// them all.
std::pair<uint64_t, uint64_t> revocations_and_primaries(const Words& options) {
  const LocalPool pool({"--servers", "4", "--shards", "1", "--memory", "256MiB"});
  Client client({.config = pool.config(), .timeout = 30s});
  const Region region = client.create_region("small", 256);
  std::array<std::byte, 4096> page{};
  for (uint64_t number = 0; number < region.pages; ++number)
    EXPECT_EQ(client.read(region, number, page).status, Status::ok);
  const std::string server = pool.json({"locate", "small", "0"}).at("primary");
  const uint64_t primaries = server_in(pool, server).at("primaries");
  Words drain{"drain", server, "--wait"};
  drain.insert(drain.end(), options.begin(), options.end());
  pool.json(drain);
  const std::string metrics = fetch(pool, server, "/metrics").out;
  const std::string label = "event=\"revocation_sent\"} ";
  return {std::stoull(metrics.substr(metrics.find(label) + label.size())), primaries};
}

TEST(Drain, RevokesForEachPageWithABatchOfOne) {
  const auto [revocations, primaries] = revocations_and_primaries({"--batch", "1"});
  EXPECT_EQ(revocations, primaries);
}

TEST(Drain, RevokesASmallServersPagesTogether) {
  const auto [revocations, primaries] = revocations_and_primaries({});
  EXPECT_GT(primaries, 1);
  EXPECT_EQ(revocations, 1);
}

TEST(Drain, ADryRunChangesNothing) {
  const BusyPool pool;
  EXPECT_EQ(pool.json({"drain", "s0", "--dry-run", "--wait"}).at("copies"), copies_on(pool, "s0"));
  EXPECT_EQ(server_in(pool, "s0").at("state"), "up");
  EXPECT_EQ(pool.status().at("moves_in_flight"), 0);
}

TEST(Drain, CanBePausedResumedAndLimitedAfresh) {
  const BusyPool pool;
  EXPECT_THAT(pool.run({"drain", "s0", "--rate", kSlowly}).out, Not(HasSubstr("safe")));
  ASSERT_TRUE(is_mid_drain(pool, "s0"));
  pool.json({"drain", "s0", "--pause"});
  ASSERT_TRUE(eventually([&] { return pool.status().at("moves_in_flight") == 0; }));
  const uint64_t left = copies_on(pool, "s0");
  EXPECT_GT(left, 0);
  pool.json({"drain", "s0", "--rate", "0"});
  EXPECT_FALSE(eventually([&] { return copies_on(pool, "s0") != left; }, 500ms));
  EXPECT_THAT(pool.run({"status"}).out, ContainsRegex("Drain of s0: .* left, paused"));
  pool.json({"drain", "s0", "--resume", "--wait"});
  switch_off(pool, "s0");
}

TEST(Drain, ThatIsCancelledFailsWhoeverWaitsForIt) {
  const BusyPool pool;
  Child waiting(pool.command({"drain", "s0", "--rate", kSlowly, "--wait"}));
  ASSERT_TRUE(is_mid_drain(pool, "s0"));
  pool.json({"drain", "s0", "--cancel"});
  const Finished waited = waiting.wait();
  EXPECT_THAT(waited, FailsWith(1, "cancelled"));
  EXPECT_THAT(waited.out + waited.err, Not(HasSubstr("safe")));
  EXPECT_EQ(server_in(pool, "s0").at("state"), "up");
}

TEST(Drain, OfAServerThatCrashesIsDoneOnlyWhenItsCopiesAreRebuilt) {
  const BusyPool pool;
  Child waiting(pool.command({"drain", "s0", "--rate", kSlowly, "--wait"}));
  ASSERT_TRUE(is_mid_drain(pool, "s0"));
  pool.signal("s0", SIGKILL);
  EXPECT_EQ(waiting.wait().code, 0) << waiting.err();
  EXPECT_EQ(pool.run({"status", "--check"}).code, 0);
}

TEST(Drain, IsNeverCalledDoneIfPagesWentDownWithTheServer) {
  const LocalPool pool;
  pool.json({"bench", "--region", "data", "--size", "32MiB", "--fill-only"});
  const json place = pool.json({"locate", "data", "0"});
  pool.json({"drain", place.at("primary"), "--rate", "100KB/s"});
  Child waiting(pool.command({"drain", place.at("primary"), "--wait"}));
  ASSERT_TRUE(eventually([&] { return !waiting.err().empty(); }));
  for (const char* role : {"primary", "backup"}) pool.signal(place.at(role), SIGSTOP);
  for (const char* role : {"primary", "backup"}) pool.signal(place.at(role), SIGKILL);
  EXPECT_THAT(waiting.wait(), FailsWith(1, "went down"));
}

TEST(Drain, OutlivesItsCommand) {
  const BusyPool pool;
  Child waiting(pool.command({"drain", "s0", "--rate", "8MB/s", "--wait"}));
  ASSERT_TRUE(is_mid_drain(pool, "s0"));
  waiting.signal(SIGKILL);
  ASSERT_TRUE(eventually([&] { return server_in(pool, "s0").at("state") == "drained"; }));
  switch_off(pool, "s0");
}

TEST(Drain, AndItsCommandOutliveTheLeadersMachine) {
  const BusyPool pool;
  Child waiting(pool.command({"drain", "s0", "--rate", "8MB/s", "--wait"}));
  ASSERT_TRUE(is_mid_drain(pool, "s0"));
  const std::string leader = pool.status().at("leader");
  pool.signal(leader, SIGKILL);
  pool.signal("etcd" + leader.substr(1), SIGKILL);
  EXPECT_EQ(waiting.wait().code, 0) << waiting.err();
  // The check fails while no etcd member is spare.
  pool.restart("etcd" + leader.substr(1));
  ASSERT_TRUE(eventually([&] { return pool.run({"status"}).out.find("NO SPARE") == std::string::npos; }));
  switch_off(pool, "s0");
}

TEST(Drain, LeavesAServerThatIsNeverRefilled) {
  const BusyPool pool(4, {"--set", "rebalance_delay=100ms"});
  pool.json({"drain", "s0", "--wait"});
  pool.json({"rebalance", "--wait"});
  pool.json({"region", "create", "later", "--size", "8MiB"});
  EXPECT_EQ(copies_on(pool, "s0"), 0);
}

TEST(Replace, GivesTheNewServerTheOldOnesCopies) {
  const BusyPool pool;
  pool.json({"rebalance", "--off"});
  const uint64_t copies = copies_on(pool, "s2");
  const std::string fresh = pool.add_server();
  EXPECT_EQ(pool.json({"replace", "s2", fresh, "--wait"}).at("drain").at("safe_to_switch_off"), true);
  EXPECT_EQ(copies_on(pool, fresh), copies);
  switch_off(pool, "s2");
}

}  // namespace
}  // namespace pagepool
