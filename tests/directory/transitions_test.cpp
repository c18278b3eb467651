#include "directory/table/transitions.h"

#include <gtest/gtest.h>

#include <map>

namespace pagepool::transition {
namespace {

constexpr ShardId kPrimary{1};
constexpr ShardId kBackup{2};
constexpr ShardId kThird{3};
constexpr ShardId kFourth{4};

class Transitions : public testing::Test {
 protected:
  /// Returns whether the run changed.
  bool befall(ShardId shard, Fate fate) {
    fates[shard] = fate;
    const auto repaired = repair(run, fate_of, recruit, next());
    if (repaired) run = *repaired;
    return repaired.has_value();
  }
  Epoch next() { return Epoch{++epochs}; }

  uint64_t epochs = 0;
  Placement run = create(0, kPrimary, kBackup, next());
  std::map<ShardId, Fate> fates;
  Fates fate_of = [this](ShardId shard) { return fates[shard]; };
  uint32_t recruits = 2;
  bool has_recruits = true;
  Recruit recruit = [this](ShardId /*beside*/) { return has_recruits ? ShardId{++recruits} : kNoShard; };
};

class Resuming : public Transitions {
 protected:
  void SetUp() override {
    has_recruits = false;
    fates[kPrimary] = Fate::kAway;
    ASSERT_TRUE(befall(kBackup, Fate::kAway));
  }

  /// Returns whether the run changed.
  bool come_back(ShardId retained, ShardId successor, bool may_pair = true) {
    std::ignore = befall(retained, Fate::kInherited);
    const ShardId other = std::exchange(back_, successor);
    const ShardId mate = fate_of(other) == Fate::kMember ? other : kNoShard;
    const auto resumed = resume(
        run, retained, successor, mate, [&](ShardId /*member*/) { return may_pair; }, fate_of, next());
    if (resumed) run = *resumed;
    return resumed.has_value();
  }

 private:
  ShardId back_{};
};

TEST_F(Resuming, BothServersTakeTheirOldRolesWithNoRoomWhicheverIsBackFirst) {
  ASSERT_TRUE(come_back(kBackup, kThird));
  ASSERT_TRUE(come_back(kPrimary, kFourth));
  EXPECT_EQ(run.primary, kFourth);
  EXPECT_EQ(run.incoming, kThird);
  EXPECT_EQ(run.sources, (std::vector{kBackup, kThird}));
  EXPECT_FALSE(come_back(kPrimary, kFourth));
}

TEST_F(Resuming, AServerThatHasLostItsRoleWhileItWaitedGetsItBackWithTheOthersReturn) {
  ASSERT_TRUE(come_back(kPrimary, kFourth));
  run.primary = ShardId{8};
  run.incoming = ShardId{9};
  ASSERT_TRUE(come_back(kBackup, kThird, false));
  EXPECT_EQ(run.primary, kFourth);
  EXPECT_EQ(run.primary_since, run.epoch);
  EXPECT_EQ(run.incoming, kThird);
  EXPECT_EQ(run.sources, (std::vector{kBackup, kThird}));
}

TEST_F(Resuming, TheSurvivorsCrashLosesNothingThoughItHadComeBack) {
  ASSERT_TRUE(come_back(kBackup, kThird));
  fates[kThird] = Fate::kDead;
  ASSERT_TRUE(befall(kBackup, Fate::kDead));
  ASSERT_TRUE(come_back(kPrimary, kFourth));
  EXPECT_EQ(run.condition, Condition::kMerging);
  EXPECT_EQ(run.sources, std::vector{kPrimary});
}

TEST_F(Resuming, AMergeThatHasBothItsShardsKeepsThemIfNeitherCanWorkWithTheSuccessor) {
  has_recruits = true;
  EXPECT_FALSE(come_back(kBackup, ShardId{9}, false));
  EXPECT_NE(run.incoming, kNoShard);
}

TEST_F(Resuming, AnyNumberOfReturnsResumeAndSpentShardsLeaveALongList) {
  for (uint32_t id = 10; id < 110; ++id) {
    fates[ShardId{id - 1}] = Fate::kInherited;
    ASSERT_TRUE(come_back(kBackup, ShardId{id}));
  }
  const ShardId last{109};
  EXPECT_FALSE(prune(run, kBackup, last, fate_of, next()));
  EXPECT_FALSE(prune(run, ShardId{10}, ShardId{110}, fate_of, next()));
  for (uint32_t id = 10; id < 109; ++id) run = prune(run, ShardId{id}, last, fate_of, next()).value_or(run);
  EXPECT_EQ(run.lineage.partial_backups.size(), 6);
  EXPECT_EQ(run.lineage.survivor_successors, run.lineage.partial_backups);
  EXPECT_EQ(run.sources.size(), 6);
}

TEST_F(Resuming, TheSurvivorsServerLeadsAMergeForWhichNobodyHasRoom) {
  ASSERT_TRUE(come_back(kBackup, kThird));
  ASSERT_TRUE(come_back(kPrimary, kFourth));
  run = merge_failed(run, fate_of, recruit, next()).value_or(run);
  EXPECT_EQ(run.primary, kThird);
  EXPECT_FALSE(merge_failed(run, fate_of, recruit, next()));
}

TEST_F(Transitions, APublishMustPassEveryTest) {
  const pagepool::Run intent{{10, 20}, move_primary(run, kThird, 4, Epoch{5})};
  EXPECT_EQ(intent.placement.epoch, run.epoch);
  EXPECT_EQ(publish(intent, {{10, 14}, Epoch{5}}, kPrimary, fate_of), create(0, kThird, kBackup, Epoch{5}));
  EXPECT_FALSE(publish(intent, {{10, 14}, Epoch{4}}, kPrimary, fate_of));
  EXPECT_FALSE(publish(intent, {{14, 18}, Epoch{5}}, kPrimary, fate_of));
  EXPECT_FALSE(publish(intent, {{10, 21}, Epoch{5}}, kPrimary, fate_of));
  EXPECT_FALSE(publish(intent, {{10, 14}, Epoch{5}}, kBackup, fate_of));
  for (const ShardId evicted : {kPrimary, kBackup, kThird}) {
    fates = {{evicted, Fate::kAway}};
    EXPECT_FALSE(publish(intent, {{10, 14}, Epoch{5}}, kPrimary, fate_of));
  }
}

TEST_F(Transitions, AFilledMustPassEveryTest) {
  run = move_backup(run, kThird, Epoch{5});
  EXPECT_TRUE(is_filling(run, Epoch{5}, kPrimary, fate_of));
  EXPECT_FALSE(is_filling(run, Epoch{1}, kPrimary, fate_of));
  EXPECT_FALSE(is_filling(run, Epoch{5}, kBackup, fate_of));
  fates[kThird] = Fate::kAway;
  EXPECT_FALSE(is_filling(run, Epoch{5}, kPrimary, fate_of));
}

TEST_F(Transitions, AnEvictedTargetOnlyCancelsTheMove) {
  run = move_primary(run, kThird, 4, next());
  EXPECT_TRUE(befall(kThird, Fate::kAway));
  EXPECT_TRUE(is_idle(run));
  EXPECT_GT(run.epoch, Epoch{2});
  EXPECT_EQ(run.primary_since, Epoch{1});
}

TEST_F(Transitions, TheBackupIsPromotedAndEveryNewBackupIsRemembered) {
  befall(kPrimary, Fate::kAway);
  EXPECT_EQ(run.primary, kBackup);
  EXPECT_EQ(run.primary_since, run.epoch);
  befall(kThird, Fate::kAway);
  EXPECT_EQ(run.lineage, (Lineage{kPrimary, kBackup, {kThird, kFourth}}));
  EXPECT_FALSE(befall(kPrimary, Fate::kDead));
  run = filled(run, next());
  EXPECT_TRUE(is_idle(run));
  EXPECT_EQ(run.lineage, Lineage{});
}

TEST_F(Transitions, AMergeNeedsTheFormerAndEveryPartialBackup) {
  befall(kPrimary, Fate::kAway);
  befall(kThird, Fate::kAway);
  const Epoch assigned = run.epoch;
  befall(kBackup, Fate::kDead);
  EXPECT_EQ(run.condition, Condition::kMerging);
  EXPECT_EQ(run.primary, kFourth);
  EXPECT_EQ(run.since, assigned);
  EXPECT_FALSE(befall(kPrimary, Fate::kInherited));
  EXPECT_FALSE(is_filling(run, run.epoch, kFourth, fate_of));
  befall(kThird, Fate::kInherited);
  EXPECT_EQ(run.sources, (std::vector{kPrimary, kThird}));
  EXPECT_EQ(run.since, assigned);
  befall(kThird, Fate::kDead);
  EXPECT_EQ(run, (Placement{.epoch = run.epoch, .condition = Condition::kLost}));
}

TEST_F(Transitions, ASurvivorThatWentSoloMustReturnOrBeDead) {
  has_recruits = false;
  befall(kPrimary, Fate::kInherited);
  has_recruits = true;
  befall(kBackup, Fate::kAway);
  EXPECT_TRUE(run.sources.empty());
  befall(kBackup, Fate::kInherited);
  EXPECT_EQ(run.sources, std::vector{kBackup});
  befall(kBackup, Fate::kDead);
  EXPECT_EQ(run.sources, std::vector{kPrimary});
}

TEST_F(Transitions, EitherOfAPairEvictedTogetherIsEnough) {
  fates[kBackup] = Fate::kAway;
  befall(kPrimary, Fate::kInherited);
  EXPECT_EQ(run.sources, std::vector{kPrimary});
}

TEST_F(Transitions, AFullPartialBackupGivesWayButStaysInTheLineageWhileTheFormerMayReturn) {
  befall(kPrimary, Fate::kAway);
  has_recruits = false;
  EXPECT_FALSE(fill_failed(run, fate_of, recruit, next()));
  has_recruits = true;
  run = fill_failed(run, fate_of, recruit, next()).value_or(run);
  EXPECT_EQ(run.incoming, kFourth);
  EXPECT_EQ(run.lineage, (Lineage{kPrimary, kBackup, {kThird, kFourth}}));
  befall(kPrimary, Fate::kDead);
  EXPECT_EQ(fill_failed(run, fate_of, recruit, next()).value_or(run).lineage,
            (Lineage{kPrimary, kBackup, {ShardId{5}}}));
}

TEST_F(Transitions, AMergePullsFromPartialBackupsThatAreMembers) {
  befall(kPrimary, Fate::kInherited);
  run = fill_failed(run, fate_of, recruit, next()).value_or(run);
  befall(kBackup, Fate::kAway);
  EXPECT_EQ(run.sources, (std::vector{kPrimary, kThird}));

  run = merge_failed(run, fate_of, recruit, next()).value_or(run);
  EXPECT_EQ(run.primary, ShardId{6});
  EXPECT_EQ(run.since, run.epoch);
  EXPECT_EQ(run.sources, (std::vector{kPrimary, kThird, kFourth}));

  befall(kBackup, Fate::kInherited);
  EXPECT_EQ(run.sources, std::vector{kBackup});
  recruits = raw(kThird) - 1;
  EXPECT_EQ(fill_failed(run, fate_of, recruit, next()).value_or(run).sources, (std::vector{kBackup, kThird}));
}

TEST_F(Transitions, AFoldKeepsTheLaterPrimarySince) {
  const Placement later = create(0, kPrimary, kBackup, Epoch{7});
  EXPECT_EQ(fold(run, later, Epoch{9}).primary_since, Epoch{7});
  EXPECT_FALSE(can_fold(run, create(64, kPrimary, kBackup, Epoch{7})));
  EXPECT_FALSE(can_fold(run, move_primary(later, kThird, 1, Epoch{8})));
}

}  // namespace
}  // namespace pagepool::transition
