#include "directory/table/invariants.h"

#include <gtest/gtest.h>

#include "directory/table/transitions.h"

namespace pagepool {
namespace {

constexpr Range kPages{page_key(1, 0), page_key(1, 8)};
constexpr ShardId kPrimary{1};
constexpr ShardId kBackup{2};
constexpr ShardId kSpare{3};

class TableInvariants : public testing::Test {
 protected:
  TableInvariants() {
    table_.apply(ServerRecord{ServerId{1}});
    for (const ShardId id : {kPrimary, kBackup, kSpare}) table_.apply(ShardRecord{{id}, ServerId{1}});
    table_.apply(RegionRecord{.region = {1, kPages.size(), "r"}, .extent_pages = 8, .ready = true});
    table_.apply(pagepool::Run{kPages, run_});
  }

  void check() const { check_run_change(table_, kPages, run_); }

  Table table_;
  Placement run_ = transition::create(kPages.first, kPrimary, kBackup, Epoch{5});
};

TEST_F(TableInvariants, AnEpochNeverFalls) {
  run_.epoch = Epoch{4};
  EXPECT_DEATH(check(), "from epoch 5 to 4");
}

TEST_F(TableInvariants, RolesChangeOnlyWithTheEpoch) {
  run_.incoming = kSpare;
  EXPECT_DEATH(check(), "from epoch 5 to 5");
}

TEST_F(TableInvariants, ANewPrimaryTakesNoWriteFromBeforeItsTime) {
  std::swap(run_.primary, run_.backup);
  run_.epoch = Epoch{6};
  EXPECT_DEATH(check(), "would take writes from epoch 5");
}

TEST_F(TableInvariants, ACopyIsFilledBeforeItCounts) {
  run_.backup = kSpare;
  run_.epoch = Epoch{6};
  EXPECT_DEATH(check(), "was never sent them");
}

TEST_F(TableInvariants, OneShardIsNotTwoCopies) {
  run_.backup = kPrimary;
  run_.epoch = Epoch{6};
  EXPECT_DEATH(check(), "two roles");
}

TEST_F(TableInvariants, NoMoveBeginsInARegionThatIsBeingSwept) {
  run_ = transition::move_backup(run_, kSpare, Epoch{6});
  check();
  table_.apply(DropRegion{.id = 1, .keeps_runs = true});
  EXPECT_DEATH(check(), "while they are placed or swept");
}

class RecoveryInvariants : public TableInvariants {
 protected:
  /// Commits the eviction of the backup, and leaves `run_` as the start of the next change.
  void lose_backup(ShardId incoming) {
    const auto fate = [](ShardId shard) {
      return shard == kBackup ? transition::Fate::kAway : transition::Fate::kMember;
    };
    run_ = transition::repair(
               run_, fate, [&](ShardId /*beside*/) { return incoming; }, Epoch{6})
               .value_or(run_);
    check();
    table_.apply(pagepool::Run{kPages, run_});
    run_.epoch = Epoch{7};
  }
};

TEST_F(RecoveryInvariants, WhoeverTakesWritesIsRemembered) {
  lose_backup(kSpare);
  ASSERT_EQ(run_.phase(), Phase::kFilling);
  run_.lineage.partial_backups.clear();
  EXPECT_DEATH(check(), "do not fit phase");
}

TEST_F(RecoveryInvariants, ASurvivorWithNoBackupHasAWitnessOrIsMarked) {
  lose_backup(kNoShard);
  ASSERT_EQ(run_.phase(), Phase::kAlone);
  run_.lineage.solo = false;
  EXPECT_DEATH(check(), "do not fit phase");
}

TEST_F(RecoveryInvariants, TheLastWholePairIsKeptUntilTheRunIsWhole) {
  lose_backup(kSpare);
  run_.lineage.former = kSpare;
  EXPECT_DEATH(check(), "forget their last whole pair");
}

TEST_F(RecoveryInvariants, AWholeRunHasNoLineage) {
  lose_backup(kSpare);
  run_.backup = std::exchange(run_.incoming, kNoShard);
  EXPECT_DEATH(check(), "do not fit phase");
}

TEST_F(RecoveryInvariants, ARunIsWholeBeforeItMoves) {
  lose_backup(kSpare);
  run_ = transition::move_primary(transition::filled(run_, Epoch{7}), kSpare, 1, Epoch{8});
  EXPECT_DEATH(check(), "go from phase");
}

TEST_F(TableInvariants, AnEvictedShardStaysEvicted) {
  table_.apply(ShardRecord{{.id = kSpare, .evicted = true}, ServerId{1}});
  EXPECT_DEATH(check_shard_change(table_, {{kSpare}, ServerId{1}}), "comes back");
}

}  // namespace
}  // namespace pagepool
