#include "tests/directory/stage.h"

namespace pagepool {
namespace {

class Seeking : public Stage {
 protected:
  using Routes = std::function<bool(const std::string& server, size_t directory)>;

  void begin(size_t servers) {
    start(servers);
    add_directory();
    if (servers > 0) create("r", 4096);
    run_for(3s);
    ASSERT_TRUE(processes[0].directory.leads());
  }

  /// A shard with no route to the leader tries the standbys, as often as a real one gives up on the leader.
  void run_with(const Routes& routes, Duration span) {
    for (const Instant end = now + span; now < end; run_for(settings.takeover)) {
      for (FakeShard& one : shards) {
        one.reaches_directory = false;
        for (size_t index = 0; index < processes.size(); ++index) {
          if (&processes[index] == find_leader())
            one.reaches_directory = routes(one.join.profile.server, index);
        }
        for (size_t index = 0; index < processes.size(); ++index) {
          if (!one.reaches_directory && routes(one.join.profile.server, index)) seek(one, processes[index]);
        }
      }
    }
  }

  void seek(const FakeShard& one, FakeProcess& standby) {
    const LinkId link = standby.connect(Role::kServer, now);
    deliver(standby.directory, link, one.join, now);
    EXPECT_FALSE(standby.network.is_open(link));
  }

  uint64_t terms() {
    uint64_t sum = 0;
    for (const FakeProcess& process : processes) sum += process.directory.counters().terms;
    return sum;
  }
};

TEST_F(Seeking, ALeaderThatNoServerReachesIsReplacedEachTime) {
  begin(4);
  for (uint64_t term = 1; term < 8; ++term) {
    FakeProcess* unreached = &leader();
    const auto routes = [&](const std::string& /*server*/, size_t index) {
      return &processes[index] != unreached;
    };
    run_with(routes, 3s);
    ASSERT_EQ(terms(), term);
    run_with(routes, 12s);
    ASSERT_EQ(terms(), term + 1);
    ASSERT_FALSE(unreached->directory.leads());
  }
  EXPECT_EQ(evictions(), 0);
}

TEST_F(Seeking, TheFirstServersOfAPoolGetALeaderThatTheyReach) {
  begin(0);
  run_for(1min);
  EXPECT_EQ(terms(), 1);
  add_server("s0");
  run_with([](const std::string& /*server*/, size_t index) { return index != 0; }, 10s);
  EXPECT_NE(table().server_named("s0"), nullptr);
}

TEST_F(Seeking, ServersThatReachNoDirectoryOrAreFewChangeNoLeader) {
  begin(4);
  run_with([](const std::string& /*server*/, size_t /*index*/) { return false; }, 1min);
  run_with([](const std::string& server, size_t index) { return server != "s0" || index != 0; }, 1min);
  EXPECT_EQ(terms(), 1);
}

TEST_F(Seeking, DirectoriesThatEachMissHalfDoNotTakeTurnsForEver) {
  begin(4);
  const auto routes = [](const std::string& server, size_t index) { return (server < "s2") == (index == 0); };
  run_with(routes, 1min);
  const uint64_t settled = terms();
  EXPECT_GT(settled, 1);
  EXPECT_LE(settled, 1 + processes.size());
  run_with(routes, 5min);
  EXPECT_EQ(terms(), settled);
}

}  // namespace
}  // namespace pagepool
