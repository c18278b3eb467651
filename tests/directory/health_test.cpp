// Who is found sick, and what is done about it. The test plays the hosts, and says what they have met.
#include "protocol/health_timing.h"
#include "tests/directory/stage.h"

namespace pagepool {
namespace {

using Names = std::set<std::string>;

class Sickness : public Stage {
 protected:
  struct FakeHost {
    MachineId machine{};
    Names unreachable;
    Names stalling;
    Enrol enrol;
    FakeProcess* process = nullptr;
    LinkId link{};
  };

  /// One host on each of three machines.
  void begin(size_t servers, const ServerOptions& options = {.capacity_pages = 4096}, uint64_t pages = 1024) {
    start(servers, options);
    ASSERT_EQ(create("r", pages).status, Status::ok);
    for (uint64_t machine = 1; machine <= 3; ++machine) add_host(machine);
    checkups(2);
  }

  void add_host(uint64_t machine) {
    hosts.push_back({.machine = MachineId{machine}, .enrol = {.nonce = hosts.size() + 1}});
  }

  void checkups(int count) {
    for (; count > 0; --count) {
      for (FakeHost& host : hosts) report(host);
      for (const Instant end = now + checkup_of(settings); now < end; step()) {
        for (const FakeHost& host : hosts) answer_exams(host);
      }
    }
  }

  /// How many checkups it takes.
  int checkups_until(const std::string& name, const std::string& state) {
    int count = 0;
    for (; count < 100 && status_of(name)["state"] != state; ++count) checkups(1);
    return count;
  }

  void tell_all_hosts(Names FakeHost::*what, const Names& servers) {
    for (FakeHost& host : hosts) host.*what = servers;
  }
  Json sick() { return status()["sick_servers"]; }

  std::deque<FakeHost> hosts;

 private:
  void report(FakeHost& host) {
    if (std::exchange(host.process, &leader()) != &leader()) {
      host.link = leader().connect(Role::kHost, now);
      host.enrol.host = ask<Enrolled>(host.link, host.enrol).host;
    }
    Presence presence{.machine = host.machine, .busy = true};
    for (const auto& [id, node] : table().nodes()) {
      if (host.unreachable.contains(name_of(id)))
        presence.troubles.push_back({.node = id, .unreachable = true});
      if (host.stalling.contains(name_of(id))) presence.troubles.push_back({id, 200ms});
    }
    deliver(leader().directory, host.link, presence, now);
  }

  void answer_exams(const FakeHost& host) {
    for (const auto& [examine, payload] : leader().network.take<Examine>(host.link)) {
      for (const NodeId node : examine.nodes) {
        if (table().member(node) != nullptr && !host.unreachable.contains(name_of(node)))
          deliver(leader().directory, host.link, Echoed{node}, now);
      }
    }
  }
};

TEST_F(Sickness, ANewServerGetsNoPagesUntilAHostHasReachedEachShard) {
  begin(3);
  tell_all_hosts(&FakeHost::unreachable, {"new"});
  add_server("new", {.capacity_pages = 2048, .shards = 2});
  checkups(1);
  EXPECT_EQ(status_of("new")["state"], "joining");
  EXPECT_EQ(create("later", 512).status, Status::ok);
  checkups(10);
  EXPECT_EQ(status_of("new")["sickness"]["reason"], "cut_from_hosts");
  EXPECT_EQ(status_of("new")["copies"], 0);
  EXPECT_EQ(admin({{"command", "drain"}, {"server", "s0"}, {"replacement", "new"}})["error"], "new is sick");

  hosts[1].unreachable = hosts[2].unreachable = {};
  checkups(15);
  EXPECT_GT(status_of("new")["copies"], 0);
}

TEST_F(Sickness, AServerThatHostsCannotReachIsEmptiedAndStaysSickUnderTheNextLeader) {
  begin(4);
  tell_all_hosts(&FakeHost::unreachable, {"s1"});
  EXPECT_LE(checkups_until("s1", "sick"), 5);
  checkups(1);
  EXPECT_EQ(status_of("s1")["copies"], 0);
  EXPECT_EQ(status()["pages_short_of_copies"], 0);

  // With no host left to try it, nothing shows that it is well.
  hosts.clear();
  kill_leader();
  checkups(30);
  EXPECT_EQ(sick(), Json::array({"s1"}));
  EXPECT_EQ(status_of("s1")["copies"], 0);
  EXPECT_EQ(evictions(), 1);
}

TEST_F(Sickness, ThreeBadCheckupsAreForgiven) {
  begin(4);
  tell_all_hosts(&FakeHost::stalling, {"s1"});
  checkups(3);
  tell_all_hosts(&FakeHost::stalling, {});
  checkups(3);
  EXPECT_EQ(sick(), Json::array());
}

TEST_F(Sickness, OneMachineHasOneVoiceHoweverManyHostsItRuns) {
  begin(4);
  for (int more = 0; more < 8; ++more) add_host(1);
  for (FakeHost& host : hosts) {
    if (host.machine != MachineId{1}) continue;
    host.unreachable = {"s0"};
    host.stalling = {"s1"};
  }
  checkups(12);
  EXPECT_EQ(sick(), Json::array());
}

TEST_F(Sickness, TheOnlyMachineCanHavePrimariesMovedButEvictsNobody) {
  begin(4);
  hosts.resize(1);
  hosts[0].unreachable = {"s0"};
  hosts[0].stalling = {"s1"};
  checkups(12);
  EXPECT_EQ(sick(), Json::array({"s0"}));
  EXPECT_EQ(status_of("s0")["primaries"], 0);
  EXPECT_GT(status_of("s0")["copies"], 0);
  EXPECT_EQ(evictions(), 0);
}

TEST_F(Sickness, TroubleWithMostServersSinglesOutNone) {
  begin(5);
  tell_all_hosts(&FakeHost::stalling, {"s0", "s1", "s2"});
  checkups(12);
  tell_all_hosts(&FakeHost::stalling, {});
  tell_all_hosts(&FakeHost::unreachable, {"s2", "s3", "s4"});
  checkups(12);
  EXPECT_EQ(sick(), Json::array());
  EXPECT_EQ(evictions(), 0);
}

TEST_F(Sickness, WhileMostServersStallAShortCutEvictsNobody) {
  begin(4);
  tell_all_hosts(&FakeHost::stalling, {"s0", "s1", "s2", "s3"});
  checkups(2);
  shard("s0").cannot_hear = {"s1"};
  checkups(3);
  EXPECT_EQ(evictions(), 0);
  checkups(3);
  EXPECT_EQ(evictions(), 1);
}

TEST_F(Sickness, TwoSickServersAreEmptiedWithoutLosingBothCopiesOfAPage) {
  begin(5);
  copying = false;
  tell_all_hosts(&FakeHost::stalling, {"s0", "s1"});
  checkups(10);
  EXPECT_EQ(sick(), Json::array({"s0", "s1"}));
  EXPECT_EQ(evictions(), 1);
  EXPECT_EQ(status()["pages_unavailable"], 0);
  copying = true;
  checkups(3);
  EXPECT_EQ(status_of("s0")["copies"], 0);
  EXPECT_EQ(status_of("s1")["copies"], 0);
}

TEST_F(Sickness, AServerThatStallsIsNotEvictedIfItsCopiesFitNowhereElse) {
  begin(2);
  tell_all_hosts(&FakeHost::stalling, {"s0"});
  checkups(12);
  EXPECT_EQ(sick(), Json::array({"s0"}));
  EXPECT_EQ(evictions(), 0);
  EXPECT_EQ(status()["pages_short_of_copies"], 0);
}

TEST_F(Sickness, EachRelapseDoublesTheProbation) {
  begin(4);
  for (const int probation : {10, 20, 40}) {
    tell_all_hosts(&FakeHost::stalling, {"s0"});
    checkups_until("s0", "sick");
    checkups(1);
    tell_all_hosts(&FakeHost::stalling, {});
    EXPECT_NEAR(checkups_until("s0", "up"), probation, 2);
    checkups(2);
    EXPECT_GT(status_of("s0")["copies"], 0);
  }
}

TEST_F(Sickness, AServerThatKeepsBeingEvictedIsSick) {
  begin(4);
  for (int pause = 0; pause < 3; ++pause) {
    EXPECT_EQ(sick(), Json::array());
    set_state("s0", FakeShard::State::kPaused);
    checkups(1);
    set_state("s0", FakeShard::State::kRunning);
    checkups(8);
  }
  EXPECT_EQ(status_of("s0")["sickness"]["reason"], "drops_out");
  EXPECT_EQ(status_of("s0")["copies"], 0);
}

}  // namespace
}  // namespace pagepool
