#include <list>
#include <set>

#include "tests/operations/busy_pool.h"

namespace pagepool {
namespace {

using nlohmann::json;
using testing::HasSubstr;

bool is_even(const LocalPool& pool) {
  const json status = pool.status();
  double capacity = 0;
  for (const json& server : status.at("servers")) capacity += server.at("capacity_pages").get<double>();
  const double mean = 2 * status.at("pages").get<double>() / capacity;
  return status.at("moves_in_flight") == 0 &&
         std::ranges::all_of(status.at("servers"), [&](const json& server) {
           return std::abs(server.at("fullness").get<double>() - mean) <= 0.05 * mean;
         });
}

TEST(Rebalance, EvensOutAServerOfAnotherSizeWithNoCommand) {
  const BusyPool pool(3, {"--set", "rebalance_delay=200ms"});
  pool.add_server({"--memory", "256MiB"});
  ASSERT_TRUE(eventually([&] { return is_even(pool); })) << pool.run({"status"}).out;
  const double least = 2.0 * BusyPool::kPages * 2 / 5;
  const auto moved = [&] { return pool.status().at("rebalance").at("copies_moved").get<double>(); };
  // The measured rates lag the moves for a while, and must not cause more of them.
  EXPECT_FALSE(eventually([&] { return moved() > 1.2 * least; }, 2s)) << moved() / least;
}

TEST(Rebalance, WhenOffOrPausedMovesNothingUntilTold) {
  const BusyPool pool(3, {"--set", "rebalance_delay=100ms"});
  EXPECT_THAT(pool.run({"rebalance", "--off"}).out, HasSubstr("is off"));
  const std::string added = pool.add_server();
  const auto is_filled = [&] { return copies_on(pool, added) > 0; };
  EXPECT_FALSE(eventually(is_filled, 700ms));
  pool.json({"rebalance", "--on", "--pause", "--rate", "100MB/s"});
  EXPECT_FALSE(eventually(is_filled, 700ms));
  EXPECT_THAT(pool.run({"rebalance", "--wait"}), FailsWith(1, "paused"));
  pool.json({"rebalance", "--off", "--resume", "--now", "--wait"});
  EXPECT_TRUE(is_even(pool)) << pool.run({"status"}).out;
}

TEST(Move, TakesOnePageAnywhereButToItsBackup) {
  const BusyPool pool;
  const json before = pool.json({"locate", "busy", "5"});
  const json neighbour = pool.json({"locate", "busy", "6"});
  EXPECT_THAT(pool.run({"move", "busy", "5", "--to", before.at("backup")}), FailsWith(1, "backup"));
  std::set<std::string> others{"s0", "s1", "s2"};
  for (const char* role : {"primary", "backup"}) others.erase(before.at(role));
  pool.json({"move", "busy", "5", "--to", *others.begin()});
  pool.json({"rebalance", "--wait"});
  const json after = pool.json({"locate", "busy", "5"});
  EXPECT_EQ(after.at("primary"), *others.begin());
  EXPECT_GT(after.at("epoch"), before.at("epoch"));
  EXPECT_EQ(pool.json({"locate", "busy", "6"}).at("primary"), neighbour.at("primary"));
}

TEST(Capacity, KeepsRoomToRepairTheLossOfAServer) {
  const BusyPool pool;
  EXPECT_THAT(pool.run({"region", "create", "large", "--size", "200MiB"}), FailsWith(1, "MiB"));
  pool.json({"region", "create", "large", "--size", "120MiB"});
  EXPECT_THAT(pool.run({"drain", "s0"}), FailsWith(1, "MiB"));
  EXPECT_EQ(json::parse(pool.run({"drain", "s0", "--dry-run", "--json"}).out).at("status"), "no_space");
  EXPECT_EQ(server_in(pool, "s0").at("state"), "up");
  pool.json({"region", "drop", "large"});
  pool.json({"drain", "s0", "--wait"});
}

TEST(Capacity, ADrainThatIsToldToUseTheReserveSaysSoUntilThereIsRoom) {
  const BusyPool pool;
  pool.json({"region", "create", "large", "--size", "120MiB"});
  EXPECT_THAT(pool.run({"drain", "s0"}), FailsWith(1, "--use-reserve"));
  pool.json({"drain", "s0", "--use-reserve", "--wait"});
  const Finished status = pool.run({"status", "--check"});
  EXPECT_EQ(status.code, 0);
  EXPECT_THAT(status.out, HasSubstr("the reserve is in use"));
  pool.add_server();
  EXPECT_THAT(pool.run({"status"}).out, testing::Not(HasSubstr("reserve is")));
}

/// It has been sent SIGTERM, and its drain has been refused.
class TheLastServerOfASecondZone : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(eventually([&] { return server_in(pool, "neighbour") != nullptr; }));
    pool.json({"bench", "--region", "data", "--size", "4MiB", "--fill-only"});
    EXPECT_THAT(pool.run({"drain", apart}), FailsWith(1, "--allow-same-zone"));
    pool.signal(apart, SIGTERM);
    ASSERT_TRUE(logs(pool, apart, "--allow-same-zone"));
  }

  const LocalPool pool{{"--servers", "1", "--set", "rebalance_delay=100ms"}};
  PortReservation ports{1};
  const Child neighbour{
      pool.command({"server", "--name", "neighbour", "--zone", server_in(pool, "s0").at("zone"), "--memory",
                    "128MiB", "--shards", "1", "--listen", next_address(ports)})};
  const std::string apart = pool.add_server();
};

TEST_F(TheLastServerOfASecondZone, StopsOnceItsDrainIsAllowed) {
  pool.json({"drain", apart, "--allow-same-zone"});
  EXPECT_TRUE(exits(pool, apart));
  EXPECT_TRUE(
      pool.run({"status"}).out.starts_with("WARNING: 1024 pages (4 MiB) have both copies in one zone"));
  pool.json({"bench", "--region", "data", "--filled", "--duration", "300ms"});
}

TEST_F(TheLastServerOfASecondZone, LeavesOnlyOnRequestAndThePoolSaysSo) {
  // Or it would exit once it is empty, and could not be filled again.
  pool.json({"drain", apart, "--cancel"});
  ASSERT_TRUE(logs(pool, apart, "was cancelled"));

  pool.json({"drain", apart, "--allow-same-zone", "--wait"});
  const std::string text = pool.run({"status"}).out;
  EXPECT_TRUE(text.starts_with("WARNING: 1024 pages (4 MiB) have both copies in one zone")) << text;
  EXPECT_THAT(fetch(pool, pool.status().at("leader"), "/metrics").out,
              HasSubstr("\npagepool_pages_in_one_zone 1024\n"));
  pool.json({"drain", apart, "--cancel"});
  EXPECT_TRUE(eventually([&] { return pool.run({"status"}).out.starts_with("OK"); }));
  pool.json({"bench", "--region", "data", "--filled", "--duration", "300ms"});
}

TEST(Zones, OneThatIsNotChosenIsThatOfTheMachinesOtherServers) {
  const LocalPool pool({"--directories", "1", "--servers", "2", "--set", "require_zones=false"});
  PortReservation ports(1);
  const Child server(pool.command(
      {"server", "--name", "guest", "--memory", "16MiB", "--shards", "1", "--listen", next_address(ports)}));
  ASSERT_TRUE(eventually([&] { return server_in(pool, "guest") != nullptr; }));
  EXPECT_THAT(server_in(pool, "guest").at("zone").get<std::string>(), testing::AnyOf("s0", "s1"));
}

TEST(Zones, KeepAPagesCopiesApartThroughADrain) {
  const LocalPool pool({"--servers", "1"});
  PortReservation ports(5);
  std::list<Child> servers;
  for (const std::string name : {"a1", "a2", "a3", "b1", "b2"}) {
    servers.emplace_back(pool.command({"server", "--name", name, "--zone", name.substr(0, 1), "--memory",
                                       "128MiB", "--shards", "1", "--listen", next_address(ports)}));
  }
  ASSERT_TRUE(eventually([&] { return pool.status().at("servers").size() > servers.size(); }));
  pool.json({"drain", "s0", "--wait"});
  pool.json({"bench", "--region", "data", "--size", "16MiB", "--fill-only"});
  Child load(pool.command({"bench", "--region", "data", "--filled", "--rate", "1000", "--duration", "1s"}));
  pool.json({"drain", "b1", "--wait"});
  for (uint64_t page = 0; page < 4096;) {
    const json run = pool.json({"locate", "data", std::to_string(page)});
    EXPECT_NE(run.at("primary").get<std::string>()[0], run.at("backup").get<std::string>()[0]) << page;
    page = run.at("first_page").get<uint64_t>() + run.at("pages").get<uint64_t>();
  }
  EXPECT_EQ(load.wait().code, 0);
}

}  // namespace
}  // namespace pagepool
