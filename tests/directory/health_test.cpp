// Who is found sick, and what is done about it. The test plays the clients, and says what they have met.
#include "protocol/health_timing.h"
#include "tests/directory/stage.h"

namespace pagepool {
namespace {

using Names = std::set<std::string>;

class Sickness : public Stage {
 protected:
  struct FakeClient {
    MachineId machine{};
    Names unreachable;
    Names stalling;
    bool lapsed = false;
    Enrol enrol;
    FakeProcess* process = nullptr;
    LinkId link{};
  };

  /// One client on each of three machines.
  void begin(size_t servers, const ServerOptions& options = {.capacity_pages = 4096}, uint64_t pages = 1024) {
    start(servers, options);
    ASSERT_EQ(create("r", pages).status, Status::ok);
    for (uint64_t machine = 1; machine <= 3; ++machine) add_client(machine);
    health_rounds(2);
  }

  void add_client(uint64_t machine) {
    clients.push_back({.machine = MachineId{machine}, .enrol = {.nonce = clients.size() + 1}});
  }

  void health_rounds(int count) {
    for (; count > 0; --count) {
      for (FakeClient& client : clients) report(client);
      for (const Instant end = now + health_round_of(settings); now < end; step()) {
        for (const FakeClient& client : clients) answer_probe_runs(client);
      }
    }
  }

  /// How many health rounds it takes.
  int health_rounds_until(const std::string& name, const std::string& state) {
    int count = 0;
    for (; count < 100 && status_of(name)["state"] != state; ++count) health_rounds(1);
    return count;
  }

  void tell_all_clients(Names FakeClient::*what, const Names& servers) {
    for (FakeClient& client : clients) client.*what = servers;
  }
  Json sick() { return status()["sick_servers"]; }

  std::deque<FakeClient> clients;
  Duration stall = 200ms;  ///< In each health round.

 private:
  void report(FakeClient& client) {
    if (std::exchange(client.process, &leader()) != &leader()) {
      client.link = leader().connect(Role::kClient, now);
      client.enrol.client = ask<Enrolled>(client.link, client.enrol).client;
    }
    Presence presence{.expired = client.lapsed, .machine = client.machine, .busy = !client.lapsed};
    for (const auto& [id, shard] : table().shards()) {
      if (client.unreachable.contains(name_of(id)))
        presence.troubles.push_back({.shard = id, .unreachable = true});
      if (client.stalling.contains(name_of(id))) presence.troubles.push_back({id, stall});
    }
    deliver(leader().directory, client.link, presence, now);
  }

  void answer_probe_runs(const FakeClient& client) {
    for (const auto& [probe, payload] : leader().network.take<ProbeRequest>(client.link)) {
      if (client.lapsed && !probe.bare) continue;
      for (const ShardId shard : probe.shards) {
        if (table().member(shard) != nullptr && !client.unreachable.contains(name_of(shard)))
          deliver(leader().directory, client.link, Echoed{shard}, now);
      }
    }
  }
};

// Together their pages would overflow a short queue at its port, and the losses would pass for its stalls.
TEST_F(Sickness, ThoseWhoWatchAServerProbeItInTurn) {
  begin(3);
  add_server("new", {.capacity_pages = 2048, .shards = 2});
  health_rounds(2);
  size_t trains = 0;
  for (const Instant end = now + health_round_of(settings) / 2; now < end; step()) {
    const auto is_asked = [&](const FakeClient& client) {
      return std::ranges::any_of(leader().network.take<ProbeRequest>(client.link), [&](const auto& sent) {
        return name_of(sent.message.shards.at(0)) == "new";
      });
    };
    const auto asked = std::ranges::count_if(clients, is_asked);
    ASSERT_LE(asked, 1);
    trains += asked;
  }
  EXPECT_GE(trains, 3 * clients.size());
}

TEST_F(Sickness, ATrainOfProbesGoesToAFewShardsInTurn) {
  begin(3);
  add_server("new", {.capacity_pages = 2048, .shards = 8});
  health_rounds(2);
  std::set<ShardId> probed;
  for (const Instant end = now + health_round_of(settings) / 2; now < end; step()) {
    for (const FakeClient& client : clients) {
      for (const auto& [probe, payload] : leader().network.take<ProbeRequest>(client.link)) {
        if (name_of(probe.shards.at(0)) != "new") continue;
        EXPECT_LE(probe.shards.size(), 2);
        probed.insert(probe.shards.begin(), probe.shards.end());
      }
    }
  }
  EXPECT_EQ(probed.size(), 8);
}

TEST_F(Sickness, ANewServerGetsNoPagesUntilAClientHasReachedEachShard) {
  begin(3);
  tell_all_clients(&FakeClient::unreachable, {"new"});
  add_server("new", {.capacity_pages = 2048, .shards = 2});
  health_rounds(1);
  EXPECT_EQ(status_of("new")["state"], "joining");
  EXPECT_EQ(create("later", 512).status, Status::ok);
  health_rounds(10);
  EXPECT_EQ(status_of("new")["sickness"]["reason"], "cut_from_hosts");
  EXPECT_EQ(status_of("new")["copies"], 0);
  EXPECT_EQ(admin({{"command", "drain"}, {"server", "s0"}, {"replacement", "new"}})["error"], "new is sick");

  clients[1].unreachable = clients[2].unreachable = {};
  health_rounds(15);
  EXPECT_GT(status_of("new")["copies"], 0);
}

TEST_F(Sickness, AServerThatClientsCannotReachIsEmptiedAndStaysSickUnderTheNextLeader) {
  begin(4);
  tell_all_clients(&FakeClient::unreachable, {"s1"});
  EXPECT_LE(health_rounds_until("s1", "sick"), 5);
  health_rounds(1);
  EXPECT_EQ(status_of("s1")["copies"], 0);
  EXPECT_EQ(status()["pages_short_of_copies"], 0);

  // With no client left to try it, nothing shows that it is well.
  clients.clear();
  kill_leader();
  health_rounds(30);
  EXPECT_EQ(sick(), Json::array({"s1"}));
  EXPECT_EQ(status_of("s1")["copies"], 0);
  EXPECT_EQ(evictions(), 1);
}

TEST_F(Sickness, AClientWithoutALeaseCanShowThatAServerIsWellAgain) {
  begin(4);
  tell_all_clients(&FakeClient::unreachable, {"s1"});
  EXPECT_LE(health_rounds_until("s1", "sick"), 5);
  clients.resize(1);
  clients[0].lapsed = true;
  health_rounds(30);
  EXPECT_EQ(sick(), Json::array({"s1"})) << "it is still closed to the client";

  clients[0].unreachable = {};
  EXPECT_NEAR(health_rounds_until("s1", "up"), 10, 2);
}

TEST_F(Sickness, AClientWithoutALeaseAccusesNobody) {
  begin(3);
  for (FakeClient& client : clients) client.lapsed = true;
  tell_all_clients(&FakeClient::unreachable, {"s1", "new"});
  health_rounds(2);
  add_server("new", {.capacity_pages = 2048});
  health_rounds(10);
  EXPECT_EQ(sick(), Json::array());
  EXPECT_EQ(status_of("new")["state"], "up");
}

TEST_F(Sickness, ThreeBadHealthRoundsAreForgiven) {
  begin(4);
  tell_all_clients(&FakeClient::stalling, {"s1"});
  health_rounds(3);
  tell_all_clients(&FakeClient::stalling, {});
  health_rounds(3);
  EXPECT_EQ(sick(), Json::array());
}

TEST_F(Sickness, FourBadHealthRoundsAreForgivenWhereOthersStallToo) {
  begin(6);
  for (const char* name : {"s1", "s2", "s1", "s1", "s3", "s1"}) {
    tell_all_clients(&FakeClient::stalling, {name});
    health_rounds(1);
  }
  tell_all_clients(&FakeClient::stalling, {});
  health_rounds(2);
  EXPECT_EQ(sick(), Json::array());
  tell_all_clients(&FakeClient::stalling, {"s1"});
  health_rounds(8);
  EXPECT_EQ(sick(), Json::array({"s1"}));
}

TEST_F(Sickness, OneMachineHasOneVoiceHoweverManyClientsItRuns) {
  begin(4);
  for (int more = 0; more < 8; ++more) add_client(1);
  for (FakeClient& client : clients) {
    if (client.machine != MachineId{1}) continue;
    client.unreachable = {"s0"};
    client.stalling = {"s1"};
  }
  health_rounds(12);
  EXPECT_EQ(sick(), Json::array());
}

TEST_F(Sickness, TheOnlyMachineCanHavePrimariesMovedButEvictsNobody) {
  begin(4);
  clients.resize(1);
  clients[0].unreachable = {"s0"};
  clients[0].stalling = {"s1"};
  health_rounds(12);
  EXPECT_EQ(sick(), Json::array({"s0"}));
  EXPECT_EQ(status_of("s0")["primaries"], 0);
  EXPECT_GT(status_of("s0")["copies"], 0);
  EXPECT_EQ(evictions(), 0);
}

TEST_F(Sickness, TroubleWithMostServersSinglesOutNone) {
  begin(5);
  tell_all_clients(&FakeClient::stalling, {"s0", "s1", "s2"});
  health_rounds(12);
  tell_all_clients(&FakeClient::stalling, {});
  tell_all_clients(&FakeClient::unreachable, {"s2", "s3", "s4"});
  health_rounds(12);
  EXPECT_EQ(sick(), Json::array());
  EXPECT_EQ(evictions(), 0);
}

TEST_F(Sickness, WhileMostServersStallAShortCutEvictsNobody) {
  begin(4);
  tell_all_clients(&FakeClient::stalling, {"s0", "s1", "s2", "s3"});
  health_rounds(2);
  shard("s0").cannot_hear = {"s1"};
  health_rounds(3);
  EXPECT_EQ(evictions(), 0);
  health_rounds(3);
  EXPECT_EQ(evictions(), 1);
}

TEST_F(Sickness, TwoSickServersAreEmptiedWithoutLosingBothCopiesOfAPage) {
  begin(5);
  copying = false;
  tell_all_clients(&FakeClient::stalling, {"s0", "s1"});
  health_rounds(10);
  EXPECT_EQ(sick(), Json::array({"s0", "s1"}));
  EXPECT_EQ(evictions(), 1);
  EXPECT_EQ(status()["pages_unavailable"], 0);
  copying = true;
  health_rounds(3);
  EXPECT_EQ(status_of("s0")["copies"], 0);
  EXPECT_EQ(status_of("s1")["copies"], 0);
}

TEST_F(Sickness, AServerThatStallsIsNotEvictedIfItsCopiesFitNowhereElse) {
  begin(2);
  tell_all_clients(&FakeClient::stalling, {"s0"});
  health_rounds(12);
  EXPECT_EQ(sick(), Json::array({"s0"}));
  EXPECT_EQ(evictions(), 0);
  EXPECT_EQ(status()["pages_short_of_copies"], 0);
}

TEST_F(Sickness, EachRelapseDoublesTheProbation) {
  begin(4);
  for (const int probation : {10, 20, 40}) {
    tell_all_clients(&FakeClient::stalling, {"s0"});
    health_rounds_until("s0", "sick");
    health_rounds(1);
    tell_all_clients(&FakeClient::stalling, {});
    EXPECT_NEAR(health_rounds_until("s0", "up"), probation, 2);
    health_rounds(2);
    EXPECT_GT(status_of("s0")["copies"], 0);
  }
}

TEST_F(Sickness, ProbationWaitsUntilTheServerHasItsCpuAgain) {
  begin(5);
  tell_all_clients(&FakeClient::stalling, {"s0"});
  health_rounds_until("s0", "sick");
  tell_all_clients(&FakeClient::stalling, {});
  shard("s0").cpu = {.denied = 50};
  health_rounds(30);
  EXPECT_EQ(sick(), Json({"s0"}));
  shard("s0").cpu = {};
  EXPECT_LE(health_rounds_until("s0", "up"), 12);
}

TEST_F(Sickness, ABusyServerIsNotSickHoweverItStalls) {
  begin(4);
  shard("s0").busy = true;
  tell_all_clients(&FakeClient::stalling, {"s0"});
  health_rounds(12);
  EXPECT_EQ(sick(), Json::array());
  shard("s0").busy = false;
  EXPECT_LE(health_rounds_until("s0", "sick"), 7);
}

TEST_F(Sickness, ABusyServerThatStallsMostOfTheTimeIsSickUnlessItsPagesAreHot) {
  begin(5);
  ASSERT_EQ(admin({{"command", "rebalance"}, {"enabled", false}}).at("ok"), true);
  const auto [range, run] = all_runs().front();
  const std::string backup = name_of(run.backup);
  accesses_per_page = 1;
  hot_pages[range.first] = 1000;
  stall = 600ms;
  shard(backup).busy = shard(name_of(run.primary)).busy = true;
  for (const std::string& name : {name_of(run.primary), backup}) {
    tell_all_clients(&FakeClient::stalling, {name});
    health_rounds(8);
    EXPECT_EQ(sick(), Json::array());
  }
  hot_pages.clear();
  EXPECT_LE(health_rounds_until(backup, "sick"), 10);
  EXPECT_EQ(evictions(), 1);
}

TEST_F(Sickness, ABusyServerIsHotByItsBytesThoughOthersServeAsManyAccesses) {
  begin(5);
  accesses_per_page = 1;
  stall = 600ms;
  for (const char* name : {"s1", "s2", "s3", "s4"}) shard(name).report.carried = 2'000'000;
  shard("s0").report.carried = 6'000'000;
  shard("s0").busy = true;
  tell_all_clients(&FakeClient::stalling, {"s0"});
  health_rounds(8);
  ASSERT_EQ(sick(), Json::array());
  shard("s0").report.carried = 2'000'000;
  EXPECT_LE(health_rounds_until("s0", "sick"), 10);
}

TEST_F(Sickness, AFullPortIsHotThoughTheOthersCarryTwoThirdsAsMuch) {
  begin(5);
  stall = 600ms;
  for (const char* name : {"s1", "s2", "s3", "s4"}) shard(name).report.carried = 4'000'000;
  shard("s0").report.carried = 6'000'000;
  shard("s0").busy = true;
  tell_all_clients(&FakeClient::stalling, {"s0"});
  health_rounds(12);
  EXPECT_EQ(sick(), Json::array());
}

TEST_F(Sickness, ServersThatStarveInTurnAreNotTakenForHotPages) {
  begin(6);
  stall = 600ms;
  for (const char* name : {"s0", "s1"}) {
    tell_all_clients(&FakeClient::stalling, {name});
    health_rounds(7);
  }
  EXPECT_EQ(sick(), Json::array({"s0", "s1"}));
  EXPECT_EQ(evictions(), 2);
}

TEST_F(Sickness, AServerThatStarvesIntoSilenceGetsNoPagesBackUntilItsProbationIsOver) {
  begin(5);
  const auto starve_and_stop = [&](const std::string& name, int rounds) {
    stall = 600ms;
    tell_all_clients(&FakeClient::stalling, {name});
    health_rounds(rounds);
    tell_all_clients(&FakeClient::stalling, {});
    set_state(name, FakeShard::State::kPaused);
    health_rounds(1);
    set_state(name, FakeShard::State::kRunning);
    health_rounds(5);
  };
  starve_and_stop("s0", 2);
  EXPECT_EQ(sick(), Json::array()) << "one pause can spoil two health rounds";
  starve_and_stop("s1", 3);
  EXPECT_EQ(sick(), Json::array({"s1"}));
  EXPECT_EQ(status_of("s1")["copies"], 0);
  EXPECT_LE(health_rounds_until("s1", "up"), 10);
}

TEST_F(Sickness, StallsOfAServerThatMergesCountOnlyAfterwards) {
  begin(5);
  const auto [range, run] = all_runs().front();
  const Names pair{name_of(run.primary), name_of(run.backup)};
  copying = false;
  for (const std::string& name : pair) set_state(name, FakeShard::State::kPaused);
  run_until([&] { return evictions() == 2; });
  for (const std::string& name : pair) set_state(name, FakeShard::State::kRunning);
  health_rounds(2);
  const auto merge = [&, key = range.first] { return table().runs().find(key)->value; };
  ASSERT_EQ(merge().phase(), Phase::kMerging);
  const std::string merger = name_of(merge().primary);
  tell_all_clients(&FakeClient::stalling, {merger});
  health_rounds(8);
  ASSERT_EQ(sick(), Json::array());
  copying = true;
  EXPECT_NEAR(health_rounds_until(merger, "sick"), 5, 1);
}

TEST_F(Sickness, AStarvedServerGoesThoughOnlyOneMachineHasClients) {
  start(4);
  ASSERT_EQ(create("r", 1024).status, Status::ok);
  add_client(1);
  tell_all_clients(&FakeClient::unreachable, {"s0"});
  for (int round = 0; round < 7; ++round) {
    for (const char* name : {"s1", "s2", "s3"}) {
      Report report = shard(name).report;
      report.troubles = {{shard("s0").join.shard, 600ms}};
      deliver(leader().directory, shard(name).link, report, now);
    }
    health_rounds(1);
  }
  EXPECT_EQ(evictions(), 1);
}

TEST_F(Sickness, BusyExcusesAServerThatClientsMissOnlyWhileItServesSome) {
  begin(4);
  shard("s0").busy = true;
  tell_all_clients(&FakeClient::unreachable, {"s0"});
  for (int round = 0; round < 12; ++round) {
    ++shard("s0").report.accesses;
    health_rounds(1);
  }
  EXPECT_EQ(sick(), Json::array());
  EXPECT_LE(health_rounds_until("s0", "sick"), 8);
}

TEST_F(Sickness, StallsThatFollowThePagesStopTheEvictionsAndRaiseAnAlert) {
  begin(6);
  for (const char* name : {"s0", "s1", "s2"}) {
    tell_all_clients(&FakeClient::stalling, {name});
    health_rounds(7);
  }
  EXPECT_EQ(evictions(), 1);
  EXPECT_EQ(status()["evictions_stopped"],
            "taking the pages off s0 did not end the trouble, which now points to s1");
  EXPECT_GT(status_of("s1")["copies"], 0);
}

TEST_F(Sickness, AServerThatKeepsBeingEvictedIsSick) {
  begin(4);
  for (int pause = 0; pause < 3; ++pause) {
    EXPECT_EQ(sick(), Json::array());
    set_state("s0", FakeShard::State::kPaused);
    health_rounds(1);
    set_state("s0", FakeShard::State::kRunning);
    health_rounds(8);
  }
  EXPECT_EQ(status_of("s0")["sickness"]["reason"], "drops_out");
  EXPECT_EQ(status_of("s0")["copies"], 0);

  set_state("s0", FakeShard::State::kPaused);
  run_until([&] { return server("s0").members.empty(); });
  EXPECT_EQ(sick(), Json::array({"s0"})) << "an alert must not start afresh at each eviction";
}

}  // namespace
}  // namespace pagepool
