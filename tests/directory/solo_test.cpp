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
