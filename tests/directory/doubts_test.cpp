// The memory that a new process brings may be an old image of its machine.
#include "protocol/heartbeat_count.h"
#include "tests/directory/stage.h"

namespace pagepool {
namespace {

/// s0 and s1 have every page, and are killed under a leader that has heard them. s2 has room.
class Doubts : public Stage {
 protected:
  void SetUp() override {
    start(2);
    create("r", 4096);
    ASSERT_EQ(admin({{"command", "rebalance"}, {"enabled", false}})["ok"], true);
    add_server("s2");
    run_for(2s);
    copying = false;
    for (const char* name : {"s0", "s1"}) kill(name);
  }

  void revive(const std::string& name, uint64_t heartbeats = 1000) {
    Join left = shard(name).join;
    left.retained_copies.push_back(left.shard);
    kill(name);
    add_server(name);
    Join& join = shards.back().join;
    join.retained_copies = left.retained_copies;
    join.inherits = true;
    join.heartbeats = heartbeats;
    run_for(settings.return_wait + 5s);
    ASSERT_TRUE(server(name).is_complete());
  }

  Json declare(const std::string& what, const std::string& name) {
    Json reply = admin({{"command", "declare_" + what}, {"server", name}});
    run_for(1s);
    return reply;
  }

  bool all_wait() {
    return std::ranges::all_of(all_runs(), [](const auto& run) { return run.value.awaits_sources(); });
  }
  bool none_waits() {
    return std::ranges::none_of(all_runs(), [](const auto& run) { return run.value.awaits_sources(); });
  }
};

TEST_F(Doubts, PartnersThatAreBothBackNeedNoWord) {
  revive("s0");
  EXPECT_TRUE(all_wait());
  EXPECT_EQ(status()["awaited_servers"], Json::array({"s1"}));
  EXPECT_EQ(status()["doubted_servers"], Json::array({"s0"}));
  revive("s1");
  EXPECT_TRUE(none_waits());
  EXPECT_EQ(status()["doubted_servers"], Json::array());
}

TEST_F(Doubts, ALastCopyWaitsForAWordOfItsOwn) {
  revive("s0");
  ASSERT_EQ(declare("dead", "s1")["ok"], true);
  EXPECT_TRUE(all_wait());
  EXPECT_EQ(status()["doubted_servers"], Json::array({"s0"}));
  ASSERT_EQ(declare("current", "s0")["ok"], true);
  EXPECT_TRUE(none_waits());
  EXPECT_EQ(status()["pages_lost"], 0);
}

TEST_F(Doubts, APartnerThatStartsEmptyIsAdmittedOnlyAfterTheWord) {
  revive("s0");
  add_server("s1");
  run_for(5s);
  EXPECT_TRUE(all_wait());
  EXPECT_FALSE(server("s1").is_complete());
  ASSERT_EQ(declare("current", "s0")["ok"], true);
  run_until([&] { return server("s1").is_complete(); });
  EXPECT_TRUE(none_waits());
}

TEST_F(Doubts, AWordOutlastsItsLeaderAndALaterKill) {
  revive("s0");
  ASSERT_EQ(declare("current", "s0")["ok"], true);
  kill_leader();
  run_for(5s);
  EXPECT_TRUE(none_waits());
  revive("s0");
  for (const auto& [range, run] : all_runs()) {
    if (name_of(run.lineage.survivor) == "s0") {
      EXPECT_FALSE(run.awaits_sources());
    }
  }
}

TEST_F(Doubts, AWordCannotBeGivenBeforeTheMemoryIsThere) {
  run_for(2s);
  EXPECT_EQ(declare("current", "s0")["ok"], false);
  revive("s0");
  EXPECT_TRUE(all_wait());
}

TEST_F(Doubts, ASecondKillEndsNoDoubt) {
  revive("s0");
  revive("s0", kFinalCount);
  EXPECT_TRUE(all_wait());
}

TEST_F(Doubts, MemoryThatSawItsIdEndNeedsNoWord) {
  revive("s0", kFinalCount);
  EXPECT_TRUE(none_waits());
}

TEST_F(Doubts, DeclaringBareMetalEndsTheWait) {
  revive("s0");
  ASSERT_EQ(admin({{"command", "settings"}, {"set", {{"bare_metal", 1U}}}})["ok"], true);
  run_for(1s);
  EXPECT_TRUE(none_waits());
}

class WokenServer : public Stage, public testing::WithParamInterface<uint64_t> {};

TEST_P(WokenServer, IsDoubtedOnlyIfItHasLostHeartbeats) {
  start(2);
  create("r", 4096);
  ASSERT_EQ(admin({{"command", "rebalance"}, {"enabled", false}})["ok"], true);
  add_server("s2");
  run_for(2s);
  deliver(leader().directory, shard("s0").link, Report{.heartbeats = 10}, now);
  copying = false;
  set_state("s0", FakeShard::State::kPaused);
  run_until([&] { return server("s0").members.empty(); });
  kill("s1");
  run_for(2s);
  shard("s0").join.heartbeats = GetParam();
  set_state("s0", FakeShard::State::kRunning);
  run_for(20s);
  for (const auto& [range, run] : all_runs()) {
    ASSERT_EQ(run.phase(), Phase::kMerging);
    EXPECT_EQ(run.awaits_sources(), GetParam() < 10);
  }
}

INSTANTIATE_TEST_SUITE_P(Heartbeats, WokenServer, testing::Values(9, 10));

}  // namespace
}  // namespace pagepool
