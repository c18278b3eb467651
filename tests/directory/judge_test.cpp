// The rules that come before any evidence. docs/reference/health.md has them.
#include "tests/directory/stage.h"

namespace pagepool {
namespace {

using State = FakeShard::State;
using Names = std::set<std::string>;

class Judging : public Stage {
 protected:
  void begin(size_t servers) {
    start(servers);
    create("r", 8192);
    run_for(3s);
  }
  void cut(const std::string& one, const std::string& other) {
    shard(one).cannot_hear.insert(other);
    shard(other).cannot_hear.insert(one);
  }
  void heal() {
    for (FakeShard& one : shards) one.cannot_hear.clear();
  }
  /// Each eviction leaves a shard with a new id.
  bool has_stayed(const std::string& name) { return shard(name).join.predecessor == kNoShard; }
  void await_pages_shared(const std::string& one, const std::string& other) {
    run_until([&] { return server(one).whole_pairs.contains(server(other).record.id); }, 10min);
    run_for(1s);
  }
};

TEST_F(Judging, ADirectoryInTheMinorityEvictsNobodyAndSaysWhy) {
  begin(8);
  for (FakeShard& one : shards) one.reaches_directory = one.join.profile.server < "s2";
  for (const char* name : {"s0", "s1"}) shard(name).cannot_hear = {"s2", "s3", "s4", "s5", "s6", "s7"};
  run_for(10s);
  EXPECT_EQ(status()["evictions_stopped"], "the directory hears fewer than half of the servers");
  for (FakeShard& one : shards) {
    one.reaches_directory = true;
    run_for(250ms);
  }
  heal();
  run_for(5s);
  EXPECT_EQ(evictions(), 0);
  EXPECT_EQ(status()["evictions_stopped"], nullptr);
}

TEST_F(Judging, ANewLeaderWaitsForPortsThatComeBackOneAfterAnother) {
  begin(8);
  for (FakeShard& one : shards) set_state(one.join.profile.server, State::kPaused);
  kill_leader();
  for (FakeShard& one : shards) {
    if (one.join.profile.server >= "s4") run_for(1500ms);
    set_state(one.join.profile.server, State::kRunning);
  }
  run_for(5s);
  EXPECT_EQ(evictions(), 0);
}

TEST_F(Judging, ButNotForEverForOneThatStaysDown) {
  begin(8);
  for (const char* name : {"s6", "s7"}) set_state(name, State::kPaused);
  kill_leader();
  run_for(1s);
  set_state("s6", State::kRunning);
  run_until([&] { return evictions() == 1; }, 5 * settings.grace());
  EXPECT_TRUE(has_stayed("s6"));
}

/// The leader is with zone b, and misses the larger zone a. A client reaches both.
class SmallerZone : public Judging {
 protected:
  void SetUp() override {
    start(0);
    for (const std::string name : {"a0", "a1", "a2", "b0", "b1"})
      add_server(name, {.zone = name.substr(0, 1)});
    run_for(1s);
    create("r", 8192);
    run_for(3s);
    client_ = enrol();
  }
  LinkId enrol() {
    const LinkId link = leader().connect(Role::kClient, now);
    std::ignore = ask<Enrolled>(link, Enrol{.nonce = ++nonces_});
    return link;
  }
  void cut_zones_apart() {
    for (const char* name : {"b0", "b1"}) shard(name).cannot_hear = {"a0", "a1", "a2", "a3"};
  }
  void speak_for(Duration span) {
    for (const Instant end = now + span; now < end; run_for(1s))
      deliver(leader().directory, client_, Presence{}, now);
  }
  void go_on() {
    for (FakeShard& one : shards) one.reaches_directory = one.join.profile.zone == "b";
    speak_for(10s);
  }

 private:
  LinkId client_{};
  uint64_t nonces_ = 0;
};

TEST_F(SmallerZone, TakesOverIfTheZonesAreCutApart) {
  cut_zones_apart();
  go_on();
  EXPECT_EQ(evictions(), 3);
  EXPECT_EQ(status()["pages_unavailable"], 0);
}

TEST_F(SmallerZone, TakesOverThoughMostClientsWereKilledBefore) {
  for (int count = 0; count < 3; ++count) enrol();
  speak_for(3s);
  cut_zones_apart();
  go_on();
  EXPECT_EQ(evictions(), 3);
}

TEST_F(SmallerZone, WaitsForClientsThatFellSilentWithTheZoneOnlyUntilTheyTimeOut) {
  for (int count = 0; count < 3; ++count) enrol();
  cut_zones_apart();
  go_on();
  EXPECT_EQ(evictions(), 0);
  speak_for(settings.host_retirement);
  EXPECT_EQ(evictions(), 3);
}

TEST_F(SmallerZone, DoesNotWaitForClientsThatHaveLeftSince) {
  const std::array others{enrol(), enrol(), enrol()};
  cut_zones_apart();
  go_on();
  for (const LinkId link : others) deliver(leader().directory, link, Leave{}, now);
  speak_for(10s);
  EXPECT_EQ(evictions(), 3);
}

TEST_F(SmallerZone, TakesOverWhileTheLargerReplacesAServer) {
  copying = false;
  add_server("a3", {.zone = "a"});
  speak_for(2s);
  admin({{"command", "drain"}, {"server", "a0"}, {"replacement", "a3"}});
  speak_for(3s);
  ASSERT_TRUE(server("a0").members[0]->partners.contains(shard("a3").join.shard));
  cut_zones_apart();
  go_on();
  EXPECT_EQ(evictions(), 4);
  EXPECT_EQ(status()["pages_unavailable"], 0);
}

TEST_F(SmallerZone, DoesNotIfOnlyTheLeaderIsCutOff) {
  go_on();
  EXPECT_EQ(evictions(), 0);
}

class LostZone : public Judging {
 protected:
  /// Five of eight servers fall silent, and the leader goes on hearing `heard` of three clients for `span`.
  /// The clients lose `lost` of those five.
  void lose_zone(size_t heard, Duration span, size_t lost = 5) {
    begin(8);
    std::vector<LinkId> links;
    for (uint64_t nonce = 1; nonce <= 3; ++nonce) {
      links.push_back(leader().connect(Role::kClient, now));
      std::ignore = ask<Enrolled>(links.back(), Enrol{.nonce = nonce});
    }
    links.resize(heard);
    Presence presence;
    for (const char* name : {"s0", "s1", "s2", "s3", "s4"}) {
      set_state(name, State::kPaused);
      if (presence.troubles.size() < lost) presence.troubles.push_back({shard(name).join.shard, {}, true});
    }
    for (const Instant end = now + span; now < end; run_for(settings.host_lease / 5)) {
      for (const LinkId link : links) deliver(leader().directory, link, presence, now);
    }
  }
};

TEST_F(LostZone, FailsOverIfTheDirectoryHearsMostClients) {
  lose_zone(2, 10s);
  EXPECT_EQ(evictions(), 5);
}

TEST_F(LostZone, IsTakenForACutIfItHearsFew) {
  lose_zone(1, 20s);
  EXPECT_EQ(evictions(), 0);
}

TEST_F(LostZone, OrIfTheyStillReachMostOfIt) {
  lose_zone(3, 20s, 1);
  EXPECT_EQ(evictions(), 0);
}

TEST_F(LostZone, OrHearsThemOnlyUntilTheyWouldMissItsAnswers) {
  lose_zone(3, settings.host_lease / 5 + settings.link_timeout + 1ms);
  run_for(10s);
  EXPECT_EQ(evictions(), 0);
}

TEST_F(Judging, ServersThatFallSilentTogetherAreWaitedFor) {
  begin(6);
  for (const char* name : {"s0", "s1"}) set_state(name, State::kPaused);
  run_for(700ms);
  set_state("s0", State::kRunning);
  run_for(500ms);
  set_state("s1", State::kRunning);
  run_for(5s);
  EXPECT_EQ(evictions(), 0);

  for (const char* name : {"s0", "s1"}) set_state(name, State::kPaused);
  EXPECT_LE(run_until([&] { return evictions() == 2; }), 4 * settings.grace() + settings.heartbeat);
}

TEST_F(Judging, ServersThatAreKilledTogetherAreNot) {
  begin(6);
  for (const char* name : {"s0", "s1"}) kill(name);
  EXPECT_LE(run_until([&] { return evictions() == 2; }), 2 * kStep);
}

class Mistakes : public Judging {
 protected:
  void SetUp() override { begin(8); }

  /// Stalls a server until it is evicted, and lets it come back. Returns how long the eviction took.
  Duration stall_out(const std::string& name) {
    set_state(name, State::kPaused);
    const Duration took = run_until([&] { return server(name).members.empty(); });
    set_state(name, State::kRunning);
    run_for(5s);
    return took;
  }
  void make_wary() {
    for (const char* name : {"s0", "s1", "s2", "s3", "s4"}) stall_out(name);
  }
};

TEST_F(Mistakes, EachAfterTheFirstDoublesTheWaitUpToABoundUntilThePoolIsCalm) {
  for (const char* name : {"s0", "s1"}) EXPECT_LE(stall_out(name), settings.grace() + settings.heartbeat);
  for (const auto& [name, graces] : {std::pair("s2", 2), {"s3", 4}, {"s4", 8}, {"s5", 16}, {"s6", 16}})
    EXPECT_NEAR(stall_out(name) / 1ms, graces * settings.grace() / 1ms, 2 * settings.heartbeat / 1ms) << name;
  run_for(3min);
  EXPECT_LE(stall_out("s7"), settings.silence + 2 * settings.heartbeat);
}

TEST_F(Mistakes, AboutOneServerOrOneFaultSayNothingOfThePool) {
  for (const char* name : {"s0", "s1", "s2"}) set_state(name, State::kPaused);
  run_until([&] { return evictions() == 3; });
  for (const char* name : {"s0", "s1", "s2"}) set_state(name, State::kRunning);
  run_for(5s);
  EXPECT_LE(stall_out("s3"), settings.grace() + settings.heartbeat);

  run_for(3min);
  for (int count = 0; count < 2; ++count) stall_out("s4");
  EXPECT_LE(stall_out("s5"), settings.grace() + settings.heartbeat);
}

TEST_F(Mistakes, DoNotDelayTheFailoverOfAProcessThatEnds) {
  make_wary();
  kill("s5");
  EXPECT_LE(run_until([&] { return server("s5").members.empty(); }), 2 * kStep);
  run_for(5s);
  set_state("s6", State::kPaused);
  run_for(1s);
  kill("s6");
  EXPECT_LE(run_until([&] { return server("s6").members.empty(); }), settings.grace() + settings.heartbeat);
}

TEST_F(Mistakes, DelayTheSettlingOfACutButDoNotPreventIt) {
  make_wary();
  const Placement run = all_runs().front().value;
  cut(name_of(run.primary), name_of(run.backup));
  run_for(15s);
  EXPECT_EQ(evictions(), 5);
  run_for(10s);
  EXPECT_EQ(evictions(), 6);
}

TEST_F(Judging, AShortStallOfTheOnlyWholeCopyIsWaitedOut) {
  begin(4);
  copying = false;
  kill("s0");
  run_for(1s);
  set_state("s1", State::kPaused);
  run_for(1500ms);
  leader().network.close(shard("s1").link);
  leader().directory.on_close(shard("s1").link, CloseReason::kBroken, now);
  run_for(20ms);
  set_state("s1", State::kRunning);
  run_for(1s);
  EXPECT_EQ(evictions(), 1);
}

TEST_F(Judging, CutsAllOverThePoolEvictNobodyEvenAsTheyHealOneByOne) {
  begin(4);
  const std::vector<std::pair<std::string, std::string>> pairs{{"s0", "s1"}, {"s0", "s2"}, {"s0", "s3"},
                                                               {"s1", "s2"}, {"s1", "s3"}, {"s2", "s3"}};
  for (const auto& [one, other] : pairs) {
    cut(one, other);
    run_for(50ms);
  }
  run_for(10s);
  for (const auto& [one, other] : pairs) {
    shard(one).cannot_hear.erase(other);
    shard(other).cannot_hear.erase(one);
    run_for(300ms);
  }
  EXPECT_EQ(evictions(), 0);
}

TEST_F(Judging, ARegionThatWouldFitOnServersOutOfReachIsUnavailable) {
  begin(4);
  for (FakeShard& one : shards) one.cannot_hear = {"s0", "s1", "s2", "s3"};
  run_for(100ms);
  EXPECT_EQ(create("more", 100).status, Status::unavailable);
  EXPECT_EQ(create("huge", 1U << 30U).status, Status::no_space);
  heal();
  EXPECT_EQ(create("more", 100).status, Status::ok);
}

TEST_F(Judging, ACutBesideABusyServerIsSettledOnlyIfItLasts) {
  begin(4);
  shard("s0").busy = true;
  run_for(1s);
  cut("s0", "s1");
  run_for(15s);
  EXPECT_EQ(evictions(), 0);
  run_for(5s);
  EXPECT_EQ(evictions(), 1);
}

TEST_F(Judging, ABusyServerThatOnePartnerHearsMayCloseItsLinkButNotCrash) {
  begin(4);
  shard("s0").busy = true;
  run_for(1s);
  for (const char* name : {"s1", "s2"}) shard(name).cannot_hear = {"s0"};
  shard("s0").reaches_directory = false;
  leader().network.close(shard("s0").link);
  leader().directory.on_close(shard("s0").link, CloseReason::kBroken, now);
  run_for(1s);
  EXPECT_EQ(evictions(), 0);
  kill("s0");
  EXPECT_LE(run_until([&] { return evictions() == 1; }), 2 * kStep);
}

TEST_F(Judging, ANewServerThatHasFilledItsLinkIsGivenLonger) {
  begin(4);
  add_server("new", {});
  shard("new").busy = true;
  run_for(1s);
  shard("new").reaches_directory = false;
  run_for(8s);
  EXPECT_EQ(evictions(), 0);
  run_for(2s);
  EXPECT_EQ(evictions(), 1);
}

TEST_F(Judging, ARepairAcrossACutGoesElsewhereAndEvictsNobody) {
  begin(5);
  copying = false;
  kill("s0");
  run_for(1s);
  const auto runs = all_runs();
  const auto run =
      *std::ranges::find_if(runs, [](const auto& each) { return each.value.backup == kNoShard; });
  cut(name_of(run.value.primary), name_of(run.value.incoming));
  run_for(2s);
  const Placement after = table().runs().find(run.range.first)->value;
  EXPECT_NE(after.incoming, run.value.incoming);
  EXPECT_NE(after.incoming, kNoShard);
  EXPECT_EQ(evictions(), 1);
}

TEST_F(Judging, TheServerThatMostBadLinksShareIsBlamedThoughItIsTheAccuser) {
  begin(5);
  for (const char* name : {"s1", "s2"}) {
    shard("s0").cannot_hear = {name};
    run_for(200ms);
  }
  shard("s0").cannot_hear = {"s3"};
  run_until([&] { return evictions() == 1; });
  heal();
  run_for(1s);
  EXPECT_FALSE(has_stayed("s0"));
}

TEST_F(Judging, ABackupThatDropsWritesIsBlamedThoughItsPrimaryHadMoreBadLinks) {
  begin(5);
  shard("s0").cannot_hear = {"s1"};
  run_for(200ms);
  shard("s0").cannot_hear = {"s3"};
  shard("s3").drops_writes = true;
  run_until([&] { return evictions() == 1; });
  heal();
  run_for(1s);
  EXPECT_TRUE(has_stayed("s0"));
  EXPECT_FALSE(has_stayed("s3"));
}

TEST_F(Judging, OneBadLinkCostsEachEndItsPlaceOnceAndThenRaisesAnAlert) {
  begin(2);
  for (int strike = 0; strike < 3; ++strike) {
    await_pages_shared("s0", "s1");
    shard("s0").cannot_hear = {"s1"};
    run_for(6s);
    heal();
  }
  EXPECT_EQ(evictions(), 2);
  EXPECT_FALSE(has_stayed("s0") || has_stayed("s1"));
  EXPECT_NE(status()["evictions_stopped"], nullptr);
}

}  // namespace
}  // namespace pagepool
