#include "tests/directory/stage.h"

namespace pagepool {
namespace {

/// s1 has gone on alone, with no other server to be its backup.
class Solo : public Stage {
 protected:
  void SetUp() override {
    start(2);
    create("r", 100);
    copying = false;
    set_state("s0", FakeShard::State::kPaused);
    run_until([&] { return run().lineage.solo; });
    run_for(1s);
  }

  Placement run() { return all_runs().front().value; }
  void add_backup() {
    add_server("s2");
    run_until([&] { return run().incoming != kNoShard; });
    run_for(1s);
  }
};

TEST_F(Solo, EndsWithANewBackupSoThatAPauseAndACrashHeal) {
  add_backup();
  kill("s1");
  set_state("s0", FakeShard::State::kRunning);
  run_until([&] { return run().condition == Condition::kMerging; });
  copying = true;
  run_until([&] { return run().backup != kNoShard; });
}

TEST_F(Solo, StatusNamesTheServerThatAMergeWaitsFor) {
  kill("s1");
  set_state("s0", FakeShard::State::kRunning);
  run_until([&] { return run().condition == Condition::kMerging; });
  run_for(1s);
  EXPECT_EQ(status()["pages_unavailable"], 100);
  EXPECT_EQ(status()["awaited_servers"], Json::array({"s1"}));
}

TEST_F(Solo, StatusCountsThePagesThatTheSurvivorWithholds) {
  EXPECT_EQ(status()["awaited_servers"], Json::array());
  Report report = shard("s1").report;
  report.withheld = {{region_of(all_runs().front().range.first), 7}};
  deliver(leader().directory, shard("s1").link, report, now);
  const Json told = Json::parse(leader().directory.status());
  EXPECT_EQ(told["pages_unavailable"], 7);
  EXPECT_EQ(told["unavailable_regions"], Json::array({"r"}));
  EXPECT_EQ(told["awaited_servers"], Json::array({"s0"}));
}

TEST_F(Solo, LastsUntilTheSurvivorHasHeardOfThatBackup) {
  shard("s1").follows_to = table().position().index;
  add_backup();
  EXPECT_TRUE(run().lineage.solo);
  kill_leader();
  run_for(1s);
  EXPECT_TRUE(run().lineage.solo);
  shard("s1").follows_to = UINT64_MAX;
  run_until([&] { return !run().lineage.solo; });
}

TEST_F(Solo, BeginsAgainWhileTheOnlyPlaceForABackupIsOutOfReach) {
  add_backup();
  const ShardId unreached = run().incoming;
  ASSERT_FALSE(run().lineage.solo);
  shard("s1").cannot_hear.insert("s2");
  run_until([&] { return run().incoming == kNoShard; }, 2s);
  EXPECT_TRUE(run().lineage.solo);
  EXPECT_TRUE(run().lineage.is_partial_backup(unreached));
  const Epoch dismissed = run().epoch;
  run_for(1min);
  EXPECT_EQ(run().epoch, dismissed);
  shard("s1").cannot_hear.clear();
  copying = true;
  run_until([&] { return run().backup != kNoShard; });
}

TEST_F(Solo, OnlyTheSurvivorAdoptsWritesAndOnlyOnce) {
  const auto adopt = [&](Epoch epoch, std::vector<uint64_t> writes) {
    const Adopt request{all_runs().front().range, epoch, std::move(writes)};
    deliver(leader().directory, shard("s1").link, request, now);
    run_for(100ms);
    return run().lineage.adopted_writes;
  };
  EXPECT_TRUE(adopt(Epoch{1}, {4}).empty());
  EXPECT_TRUE(adopt(run().epoch, {7, 4}).empty());
  const std::vector<uint64_t> writes{4, 7};
  EXPECT_EQ(adopt(run().epoch, writes), writes);
  EXPECT_EQ(adopt(run().epoch, {9}), writes);
  kill_leader();
  EXPECT_EQ(run().lineage.adopted_writes, writes);
}

/// The same, beside the drained server s2, which takes no copy.
class Witness : public Stage {
 protected:
  void SetUp() override {
    start(3);
    ASSERT_EQ(admin({{"command", "drain"}, {"server", "s2"}})["ok"], true);
    create("r", 100);
    set_state("s0", FakeShard::State::kPaused);
    run_until([&] { return run().backup == kNoShard; });
    ASSERT_EQ(run().lineage.witness, shard("s2").join.shard);
    run_for(1s);
  }

  Placement run() { return all_runs().front().value; }
  void lose_survivor() {
    kill("s1");
    set_state("s0", FakeShard::State::kRunning);
    add_server("s3");
    run_until([&] { return run().condition == Condition::kMerging; });
  }
};

TEST_F(Witness, LetsAPauseAndACrashHealOnceItsGrantsHaveRunOut) {
  shard("s2").follows_to = table().position().index;
  lose_survivor();
  run_for(10s);
  EXPECT_EQ(run().condition, Condition::kMerging);
  EXPECT_TRUE(run().sources.empty());
  shard("s2").follows_to = UINT64_MAX;
  run_until([&] { return run().backup != kNoShard; }, 2s);
}

TEST_F(Witness, IsDismissedIfTheSurvivorCannotReachIt) {
  shard("s1").cannot_hear.insert("s2");
  run_until([&] { return run().lineage.witness == kNoShard; }, 200ms);
  lose_survivor();
  run_for(10s);
  EXPECT_EQ(run().condition, Condition::kMerging) << "the survivor may be reading under no grant";
}

TEST_F(Witness, GoesOnceTheSurvivorHasHeardOfANewBackup) {
  copying = false;
  shard("s1").follows_to = table().position().index;
  add_server("s3");
  run_until([&] { return run().incoming != kNoShard; });
  run_for(1s);
  EXPECT_NE(run().lineage.witness, kNoShard);
  shard("s1").follows_to = UINT64_MAX;
  run_until([&] { return run().lineage.witness == kNoShard; });
  EXPECT_FALSE(run().lineage.solo);
}

using WitnessOfManyRuns = Stage;

TEST_F(WitnessOfManyRuns, IsDismissedFromAllOfThemAtOnce) {
  const auto witnessed = [&] {
    return std::ranges::count_if(all_runs(),
                                 [](const auto& run) { return run.value.lineage.witness != kNoShard; });
  };
  start(3, {.overcommit = true});
  ASSERT_EQ(admin({{"command", "drain"}, {"server", "s2"}})["ok"], true);
  ASSERT_EQ(create("r", uint64_t{1} << 31U).status, Status::ok);
  const ptrdiff_t runs = std::ssize(all_runs());
  ASSERT_GE(runs, 8192);
  kill("s0");
  run_until([&] { return witnessed() == runs; });
  kill("s2");
  run_until([&] { return witnessed() < runs; });
  EXPECT_LT(run_until([&] { return witnessed() == 0; }), 2 * settings.heartbeat);
}

}  // namespace
}  // namespace pagepool
