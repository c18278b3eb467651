#include "tests/directory/stage.h"

namespace pagepool {
namespace {

/// Nobody suspects anybody, but one shard says that its copies do not reach another.
class StalledRepair : public Stage {
 protected:
  void SetUp() override {
    start(5);
    create("r", 100);
    run_for(3s);
    copying = false;
  }

  Placement run() { return all_runs().front().value; }
  Placement lose_former_for_good() {
    const std::string former = name_of(run().primary);
    kill(former);
    run_until([&] { return run().incoming != kNoShard; });
    EXPECT_EQ(admin({{"command", "declare_dead"}, {"server", former}})["ok"], true);
    run_for(100ms);
    return run();
  }
  void report_stall(const std::string& sender, ShardId receiver) {
    Report report = shard(sender).report;
    report.troubles = {{.shard = receiver, .unreachable = true}};
    deliver(leader().directory, shard(sender).link, report, now);
    run_for(100ms);
  }
};

TEST_F(StalledRepair, AFillGetsAnotherReceiverAndNobodyIsEvicted) {
  kill(name_of(run().primary));
  run_until([&] { return run().incoming != kNoShard; });
  const Placement before = run();
  report_stall(name_of(before.primary), before.incoming);
  EXPECT_NE(run().incoming, before.incoming);
  EXPECT_NE(run().incoming, kNoShard);
  EXPECT_TRUE(run().lineage.is_partial_backup(before.incoming));
  EXPECT_EQ(evictions(), 1);
}

TEST_F(StalledRepair, ReceiversThatWereKilledDoNotUseUpItsTries) {
  for (int more = 0; more < 8; ++more) add_server("t" + std::to_string(more));
  run_for(3s);
  kill(name_of(run().primary));
  for (size_t listed = 1; listed < 4; ++listed) {
    run_until([&] { return run().lineage.partial_backups.size() == listed; });
    kill(name_of(run().incoming));
  }
  run_until([&] { return run().lineage.partial_backups.size() == 4; });
  const Placement before = run();
  report_stall(name_of(before.primary), before.incoming);
  EXPECT_NE(run().incoming, before.incoming);
}

TEST_F(StalledRepair, AFullPartialBackupStaysUntilThePrimaryHasCheckedItsPages) {
  const Placement before = lose_former_for_good();
  const auto report_full = [&](bool unchecked) {
    const Filled report{all_runs().front().range, run().epoch, true, false, unchecked};
    deliver(leader().directory, shard(name_of(before.primary)).link, report, now);
    run_for(100ms);
  };
  report_full(true);
  EXPECT_TRUE(run().lineage.is_partial_backup(before.incoming));
  report_full(false);
  EXPECT_FALSE(run().lineage.is_partial_backup(before.incoming));
}

TEST_F(StalledRepair, AReceiverThatIsGivenUpKeepsItsPagesThoughTheFormerReplicaIsDead) {
  const Placement before = lose_former_for_good();
  report_stall(name_of(before.primary), before.incoming);
  EXPECT_NE(run().incoming, before.incoming);
  EXPECT_TRUE(run().lineage.is_partial_backup(before.incoming));
}

TEST_F(StalledRepair, AMergeGetsAnotherPrimary) {
  const std::string former = name_of(run().primary);
  const std::string survivor = name_of(run().backup);
  set_state(former, FakeShard::State::kPaused);
  run_until([&] { return run().incoming != kNoShard; });
  set_state(survivor, FakeShard::State::kPaused);
  run_until([&] { return run().condition == Condition::kMerging; });
  set_state(survivor, FakeShard::State::kRunning);
  run_until([&] { return !run().sources.empty(); });
  run_for(1s);
  const ShardId primary = run().primary;
  ASSERT_NE(name_of(primary), survivor);
  report_stall(survivor, primary);
  EXPECT_NE(run().primary, primary);
  EXPECT_FALSE(run().sources.empty());
  EXPECT_EQ(evictions(), 2);
}

}  // namespace
}  // namespace pagepool
