// How the directory tells a server that is gone from one that has only stalled.
#include "tests/directory/stage.h"

namespace pagepool {
namespace {

using State = FakeShard::State;

class Stalls : public Stage {
 protected:
  void SetUp() override {
    start(4, {.shards = 2});
    create("r", 8192);
    run_for(3s);
  }
  void stall(const std::string& name, Duration span) {
    set_state(name, State::kPaused);
    run_for(span);
    set_state(name, State::kRunning);
    run_for(1s);
  }
  Duration time_to_evict(const std::string& name) {
    set_state(name, State::kPaused);
    return run_until([&] { return server(name).members.empty(); });
  }
};

TEST_F(Stalls, OneSilentShardGetsLongerThanAWholeServer) {
  shard("s0").state = State::kPaused;
  shard("s0").stopped_at = now;
  const Duration took = run_until([&] { return evictions() > 0; });
  EXPECT_GE(took, settings.grace() - settings.heartbeat);
  EXPECT_LE(took, settings.grace() + settings.heartbeat);
}

TEST_F(Stalls, StallsThatGrowEvictNobody) {
  stall("s0", 190ms);
  stall("s1", 280ms);
  stall("s2", 440ms);
  EXPECT_EQ(evictions(), 0);
  EXPECT_LE(time_to_evict("s3"), settings.grace() + settings.heartbeat);
}

TEST_F(Stalls, AStallOfEverythingAtOnceIsAWarningToo) {
  now += 250ms;
  run_for(1s);
  stall("s0", 350ms);
  EXPECT_EQ(evictions(), 0);
}

TEST_F(Stalls, APoolThatHasCalmedDownEvictsQuicklyAgain) {
  stall("s0", 190ms);
  stall("s0", 280ms);
  run_for(60s);
  EXPECT_LE(time_to_evict("s1"), settings.silence + 2 * settings.heartbeat);
}

class PunctualServers : public Stalls {
 protected:
  /// Longer than the brief silence, and shorter than `silence`.
  static constexpr Duration kStall = 190ms;

  void SetUp() override {
    Stalls::SetUp();
    run_for(20s);
  }
  /// By about 90 ms, in a stall that is too short for its partners to miss it.
  void report_late(const std::string& name) {
    stall(name, settings.heartbeat);
    run_for(settings.heartbeat - 5ms);
    stall(name, 95ms);
  }
};

TEST_F(PunctualServers, OneThatStopsIsEvictedSoonerAndAwaited) {
  const ShardId stopped = shard("s1").join.shard;
  const Duration took = time_to_evict("s1");
  EXPECT_GT(took, settings.brief_silence());
  EXPECT_LT(took, kStall);
  EXPECT_TRUE(table().shard(stopped).record.member.stalled);
}

TEST_F(PunctualServers, OneLateReportRestoresTheFullSilenceForAll) {
  stall("s0", 90ms);
  stall("s1", kStall);
  EXPECT_EQ(evictions(), 0);
}

TEST_F(PunctualServers, AServersOwnLatenessRestoresIt) {
  stall("s1", 90ms);
  stall("s1", kStall);
  EXPECT_EQ(evictions(), 0);
}

TEST_F(PunctualServers, AStallThatItsPartnersNoticedIsRememberedForLonger) {
  stall("s0", 90ms);
  stall("s1", kStall);
  run_for(70s);
  stall("s1", kStall);
  EXPECT_EQ(evictions(), 0);
}

TEST_F(PunctualServers, AShortStallIsSoonForgotten) {
  stall("s1", 90ms);
  run_for(20s);
  EXPECT_LT(time_to_evict("s1"), kStall);
}

TEST_F(PunctualServers, AStallMustBeTwiceAsLongAsItsLastToPassForAStop) {
  report_late("s1");
  run_for(70s);
  stall("s1", kStall);
  EXPECT_EQ(evictions(), 0);
}

TEST_F(PunctualServers, OrAsThoseOfTheOthers) {
  report_late("s0");
  run_for(70s);
  stall("s1", kStall);
  EXPECT_EQ(evictions(), 0);
}

TEST_F(PunctualServers, UntilThoseAreForgotten) {
  report_late("s0");
  run_for(10min);
  EXPECT_LT(time_to_evict("s1"), kStall);
}

TEST_F(PunctualServers, ANewLeaderDoesNotKnowThemYet) {
  kill_leader();
  run_for(10s);
  stall("s1", kStall);
  EXPECT_EQ(evictions(), 0);
}

TEST_F(PunctualServers, ABusyOneGetsTheFullSilence) {
  shard("s1").busy = true;
  run_for(1s);
  stall("s1", kStall);
  EXPECT_EQ(evictions(), 0);
}

TEST_F(PunctualServers, OneThatItsPartnersHearStays) {
  for (FakeShard& each : shards) each.reaches_directory = each.join.profile.server != "s1";
  run_for(1s);
  EXPECT_EQ(evictions(), 0);
}

TEST_F(PunctualServers, OneThatStopsTogetherWithAnyOtherStays) {
  ASSERT_EQ(admin({{"command", "rebalance"}, {"enabled", false}}).at("ok"), true);
  add_server("empty");
  run_for(22s);
  set_state("empty", State::kPaused);
  stall("s1", kStall);
  EXPECT_FALSE(server("s1").members.empty());
  EXPECT_EQ(evictions(), 0);
}

}  // namespace
}  // namespace pagepool
