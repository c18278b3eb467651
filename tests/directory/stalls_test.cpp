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

class CalmPool : public Stalls {
 protected:
  void SetUp() override {
    Stalls::SetUp();
    run_for(25s);
  }
};

TEST_F(CalmPool, RidesOutAStallOf150MsWheneverItBegins) {
  for (Duration phase{}; phase < settings.heartbeat; phase += kStep) {
    run_for(1min + phase);  // No earlier stall is a warning.
    stall("s1", 150ms);
    ASSERT_EQ(evictions(), 0) << phase / 1ms;
  }
}

TEST_F(CalmPool, EvictsAServerThatStopsAfterTheSilenceAndAwaitsIt) {
  const ShardId stopped = shard("s1").join.shard;
  EXPECT_LE(time_to_evict("s1"), settings.silence + 2 * settings.heartbeat);
  EXPECT_TRUE(table().shard(stopped).record.member.stalled);
}

TEST_F(CalmPool, KeepsAServerThatItsPartnersHear) {
  for (FakeShard& each : shards) each.reaches_directory = each.join.profile.server != "s1";
  run_for(1s);
  EXPECT_EQ(evictions(), 0);
}

}  // namespace
}  // namespace pagepool
