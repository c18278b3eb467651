// Which process gets a server's name.
#include "tests/directory/stage.h"

namespace pagepool {
namespace {

using State = FakeShard::State;

class Names : public Stage {
 protected:
  void SetUp() override {
    start(4);
    create("r", 4096);
    run_for(1s);
  }
  /// Returns the first process of s0, once it is evicted.
  FakeShard& pause_s0() {
    set_state("s0", State::kPaused);
    run_until([&] { return server("s0").members.empty(); });
    return shard("s0");
  }
  bool has_name(const FakeShard& one) { return server("s0").record.process == one.join.process; }
};

TEST_F(Names, AnEvictedServerKeepsItsNameThroughAShortSilence) {
  const FakeShard& first = shard("s0");
  kill("s0");
  add_server("s0", {.hostname = "elsewhere"});
  EXPECT_GT(run_until([&] { return !has_name(first); }), 4 * settings.grace() - settings.heartbeat);
}

TEST_F(Names, AServerWhoseCopiesMayBeNeededKeepsItsNameAndBringsThemBack) {
  copying = false;
  FakeShard& first = pause_s0();
  add_server("s0", {.hostname = "elsewhere"});
  run_for(10s);
  EXPECT_EQ(table().events().at("server_waits").size(), 1);
  kill("s1");
  add_server("s1");
  copying = true;
  run_for(10s);
  EXPECT_GT(status()["pages_unavailable"], 0);
  EXPECT_EQ(table().events().at("server_waits").size(), 2);  // s1 waits too, for its memory.
  first.state = State::kRunning;
  run_until_whole();
  EXPECT_EQ(status()["pages_lost"], 0);
  EXPECT_TRUE(has_name(first));
}

TEST_F(Names, ASpareGetsTheNameOnceThePagesAreRepairedOrTheServerIsGivenUp) {
  kill("s0");
  add_server("s0", {.hostname = "second"});
  run_until([&] { return has_name(shard("s0")); });
  EXPECT_EQ(status()["pages_short_of_copies"], 0);
  run_until([&] { return server("s0").usage.copies > 0 && table().moves().empty(); }, 60s);

  copying = false;
  kill("s0");
  add_server("s0", {.hostname = "third"});
  run_for(10s);
  EXPECT_FALSE(has_name(shard("s0")));
  admin({{"command", "declare_dead"}, {"server", "s0"}});
  run_until([&] { return has_name(shard("s0")); }, 100ms);
}

TEST_F(Names, ARestartAtTheSameAddressWaitsForNothing) {
  copying = false;
  kill("s0");
  run_until([&] { return server("s0").members.empty(); });
  add_server("s0");
  run_until([&] { return has_name(shard("s0")); }, 100ms);
}

TEST_F(Names, AnOldProcessThatWakesAtItsSuccessorsAddressDoesNotBuryIt) {
  FakeShard& first = pause_s0();
  add_server("s0");
  const FakeShard& second = shard("s0");
  run_until([&] { return has_name(second) && server("s0").usage.copies > 0; }, 60s);
  const uint64_t before = evictions();
  first.state = State::kRunning;
  run_until([&] { return !first.refusal.empty(); }, 1s);
  add_server("s0");  // Its unit starts it again.
  run_for(5s);
  EXPECT_TRUE(has_name(second));
  EXPECT_EQ(evictions(), before);
}

}  // namespace
}  // namespace pagepool
