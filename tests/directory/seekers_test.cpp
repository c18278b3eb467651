#include "directory/log/seekers.h"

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

TEST(Seekers, SearchLongerInALargePool) {
  const Settings settings;
  const auto search_in = [&](size_t shards) {
    Seekers seekers(settings);
    Instant now{};
    for (; !seekers.need_another_leader(shards, now); now += 100ms) seekers.on_join({}, now);
    return now.time_since_epoch() / 1s;
  };
  EXPECT_EQ(search_in(4), 4);
  EXPECT_EQ(search_in(512), 4);
  EXPECT_EQ(search_in(2560), 24);
}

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

TEST_F(Seeking, ServersThatReachNoDirectoryChangeNoLeader) {
  begin(4);
  run_with([](const std::string& /*server*/, size_t /*index*/) { return false; }, 1min);
  EXPECT_EQ(terms(), 1);
}

TEST_F(Seeking, ALeaderThatMissesAnyServersIsReplacedBeforeTheyAreEvicted) {
  begin(6);
  for (const char* last_missed : {"s0", "s1"}) {
    const FakeProcess* unreached = &leader();
    run_with([&](const std::string& server,
                 size_t at) { return server > last_missed || &processes[at] != unreached; },
             1min);
    EXPECT_NE(&leader(), unreached);
  }
  EXPECT_EQ(terms(), 3);
  EXPECT_EQ(evictions(), 0);
}

TEST_F(Seeking, TheLeadComesToRestWhereTheFewestAreMissed) {
  begin(6);
  const auto routes = [](const std::string& server, size_t index) {
    return (server == "s0") != (index == 0);
  };
  run_with(routes, 1min);
  const uint64_t settled = terms();
  run_with(routes, 5min);
  EXPECT_EQ(terms(), settled);
  EXPECT_TRUE(processes[0].directory.leads());
}

TEST_F(Seeking, AServerThatFindsTheLeaderBetweenItsVisitsChangesNoLeader) {
  begin(4);
  for (int visit = 0; visit < 20; ++visit) {
    create("r" + std::to_string(visit), 1);
    run_for(settings.takeover);
    seek(shard("s0"), processes[1]);
  }
  EXPECT_EQ(terms(), 1);
}

TEST_F(Seeking, ALeaderThatOnlyAClientMissesIsReplacedButNotForEver) {
  begin(4);
  uint64_t nonce = 0;
  const auto run_with_clients = [&](Duration span, bool are_new) {
    for (const Instant end = now + span; now < end; run_for(settings.link_timeout)) {
      nonce += are_new ? 1 : 0;
      for (FakeProcess& process : processes) {
        if (!process.directory.leads())
          deliver(process.directory, process.connect(Role::kClient, now), Enrol{"task", nonce}, now);
      }
    }
  };
  run_with_clients(1min, true);
  EXPECT_EQ(terms(), 1);
  run_with_clients(7s, false);
  EXPECT_EQ(terms(), 2);
  run_with_clients(5min, false);
  EXPECT_LE(terms(), 1 + processes.size());
}

TEST_F(Seeking, ServersThatNoLeaderWouldHaveChangeNoLeader) {
  begin(4);
  std::vector<FakeShard> disowned(2, shard("s0"));
  for (FakeShard& one : disowned) {
    one.join.life = LifeId{2};
    one.join.position.term = 2;
  }
  disowned[1].join.profile.server = "old";
  std::vector<FakeShard> namesakes;
  for (const char* name : {"s2", "s3"}) {
    ShardProfile profile = shard(name).join.profile;
    profile.address.hostname = "elsewhere";
    namesakes.push_back({.join = {profile, 1234}});
  }
  for (const std::vector<FakeShard>* shut_out : {&disowned, &namesakes}) {
    for (const Instant end = now + 15s; now < end; run_for(settings.takeover)) {
      for (const FakeShard& one : *shut_out) {
        for (FakeProcess& process : processes) {
          if (!process.directory.leads()) seek(one, process);
        }
      }
    }
    EXPECT_EQ(terms(), 1);
  }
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
