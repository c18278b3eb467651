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

}  // namespace
}  // namespace pagepool
