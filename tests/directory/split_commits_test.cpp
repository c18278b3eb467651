// A commit that fills up parts the changes that one handler makes, and the leader may fall between the two.
#include "base/slices.h"
#include "tests/directory/stage.h"

namespace pagepool {
namespace {

/// The parameter is how many commits the leader lives for.
class SplitCommits : public Stage, public testing::WithParamInterface<int> {
 protected:
  void SetUp() override {
    keeping.outlives_process = true;
    start(3);
    create("r", 64);
    run_for(1s);
  }
  void TearDown() override { slice_caps = {}; }

  void order_restart() {
    ASSERT_EQ(admin({{"command", "restart"}, {"servers", {"s0"}}, {"patience_ms", 3000}})["ok"], true);
  }
  AbsenceStep step_of_restart() { return server("s0").record.absence.step; }

  /// Each change gets a commit of its own.
  void fall_soon_after(const std::function<bool()>& has_begun) {
    slice_caps[raw(Pass::kCommit)] = 1;
    run_until(has_begun);
    for (int count = 0; count < GetParam(); ++count) step();
    slice_caps = {};
    kill_leader();
  }
};

INSTANTIATE_TEST_SUITE_P(AfterEach, SplitCommits, testing::Range(0, 8));

TEST_P(SplitCommits, AnAdmittedShardSucceedsItsRetainedCopy) {
  const ShardId former = shard("s0").join.shard;
  set_state("s0", FakeShard::State::kPaused);
  copying = false;
  run_until([&] { return server("s0").members.empty(); });
  run_for(1s);
  set_state("s0", FakeShard::State::kRunning);
  fall_soon_after([&] { return !server("s0").members.empty(); });
  run_for(2s);
  EXPECT_EQ(table().shard(former).record.member.successor, shard("s0").join.shard);
}

TEST_P(SplitCommits, AServerThatIsSentAwayLeaves) {
  order_restart();
  fall_soon_after([&] { return step_of_restart() == AbsenceStep::kAway; });
  run_for(2s);
  EXPECT_EQ(shard("s0").told.errand, Errand::kRestart);
}

TEST_P(SplitCommits, NoRepairWaitsForAServerWhoseRestartHasFailed) {
  order_restart();
  run_until([&] { return step_of_restart() == AbsenceStep::kAway; });
  copying = false;
  run_for(1s);
  fall_soon_after([&] { return step_of_restart() == AbsenceStep::kFailed; });
  run_until([&] { return step_of_restart() == AbsenceStep::kFailed; });
  EXPECT_FALSE(server("s0").evicted.at(0)->record.member.awaited);
}

}  // namespace
}  // namespace pagepool
