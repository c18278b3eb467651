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

  void revive(const std::string& name, uint64_t heartbeats = 1000, MachineFacts machine = {}) {
    Join left = shard(name).join;
    left.retained_copies.push_back(left.shard);
    kill(name);
    add_server(name);
    Join& join = shards.back().join;
    join.retained_copies = left.retained_copies;
    join.inherits = true;
    join.heartbeats = heartbeats;
    join.machine = machine;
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

TEST_F(Doubts, DeclaredBareMetalNeedsNoWord) {
  ASSERT_EQ(admin({{"command", "settings"}, {"set", {{"bare_metal", 1U}}}})["ok"], true);
  revive("s0");
  EXPECT_TRUE(none_waits());
}

TEST_F(Doubts, AVirtualMachineIsDoubtedThoughNoHypervisorHides) {
  ASSERT_EQ(admin({{"command", "settings"}, {"set", {{"bare_metal", 1U}}}})["ok"], true);
  revive("s0", 1000, {.may_be_virtual = true});
  EXPECT_TRUE(all_wait());
}

class WokenServer : public Stage, public testing::WithParamInterface<std::tuple<uint64_t, bool>> {};

TEST_P(WokenServer, IsDoubtedOnlyIfItHasLostHeartbeatsOrAPeerHasToldIt) {
  const auto [heartbeats, has_gone_back] = GetParam();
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
  shard("s0").join.heartbeats = heartbeats;
  shard("s0").join.machine.has_gone_back = has_gone_back;
  set_state("s0", FakeShard::State::kRunning);
  run_for(20s);
  for (const auto& [range, run] : all_runs()) {
    ASSERT_EQ(run.phase(), Phase::kMerging);
    EXPECT_EQ(run.awaits_sources(), heartbeats < 10 || has_gone_back);
  }
}

INSTANTIATE_TEST_SUITE_P(Heartbeats, WokenServer, testing::Combine(testing::Values(9, 10), testing::Bool()));

TEST_F(Stage, TwoImagesThatAreKnownToBeOldDoNotVouchForEachOther) {
  start(2);
  create("r", 4096);
  ASSERT_EQ(admin({{"command", "rebalance"}, {"enabled", false}})["ok"], true);
  for (const char* name : {"s2", "s3"}) add_server(name);
  run_for(2s);
  copying = false;
  for (const char* name : {"s0", "s1"}) {
    deliver(leader().directory, shard(name).link, Report{.heartbeats = 10}, now);
    shard(name).join.heartbeats = 9;
    leader().network.close(shard(name).link);
    leader().directory.on_close(shard(name).link, CloseReason::kBroken, now);
  }
  run_for(20s);
  for (const char* name : {"s0", "s1"}) {
    ASSERT_TRUE(server(name).is_complete());
    admin({{"command", "declare_current"}, {"server", name}});
  }
  run_for(1s);
  for (const auto& [range, run] : all_runs()) EXPECT_TRUE(run.awaits_sources());
  EXPECT_EQ(status()["awaited_servers"], Json::array({"s0", "s1"}));
}

class JoinThatIsBehind : public Stage {
 protected:
  void SetUp() override {
    start(3);
    create("r", 4096);
    deliver(leader().directory, shard("s0").link, Report{.heartbeats = 10}, now);
    shard("s0").join.heartbeats = 9;
  }

  void expect_only_its_link_to_close(const Join& join) {
    const LinkId link = leader().connect(Role::kServer, now);
    deliver(leader().directory, link, join, now);
    run_for(5s);
    EXPECT_FALSE(leader().network.is_open(link));
    EXPECT_EQ(leader().network.noted("join_with_too_few_heartbeats"), 1);
    EXPECT_TRUE(server("s0").evicted.empty());
  }
};

TEST_F(JoinThatIsBehind, EvictsNoHealthyServer) { expect_only_its_link_to_close(shard("s0").join); }

TEST_F(JoinThatIsBehind, IsNotGivenAnIdThatHasWorked) {
  Join first = shard("s0").join;
  first.shard = kNoShard;
  first.heartbeats = 20;
  expect_only_its_link_to_close(first);
}

TEST_F(JoinThatIsBehind, GetsAnImageEvictedThoughNoPeerSuspectsIt) {
  const ShardId image = shard("s0").join.shard;
  leader().network.close(shard("s0").link);
  leader().directory.on_close(shard("s0").link, CloseReason::kBroken, now);
  run_until([&] { return table().member(image) == nullptr; });
}

}  // namespace
}  // namespace pagepool
