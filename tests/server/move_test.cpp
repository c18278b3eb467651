#include "server/copying/mover.h"
#include "tests/server/shard_stage.h"

namespace pagepool {
namespace {

class Moves : public ShardStage {
 protected:
  /// One holder has written one page, and the directory has committed an intent to move the run.
  void SetUp() override {
    start(pair(kSelf, kSecond, 1));
    holder_ = connect_client(1);
    write(holder_, 1, 1, 0xaa);
    confirm_writes(kSecond);
    ASSERT_EQ(answer(holder_).verdict, Verdict::kDone);
    ASSERT_TRUE(network_.take_one<Mapping>(holder_).granted);

    Placement intent = pair(kSelf, kSecond, 1);
    intent.target = kThird;
    intent.since = Epoch{2};
    intent.slice = 256;
    change(kRun, intent);
  }

  void acknowledge_revocation() { tell(holder_, Revoked{network_.take_one<Revoke>(holder_).id}); }

  LinkId holder_{};
};

TEST_F(Moves, EachStepWaitsForTheOneBefore) {
  EXPECT_EQ(bulk(kThird), kNoLink);
  acknowledge_revocation();
  EXPECT_TRUE(network_.take<Publish>(directory()).empty());
  confirm_pages(kThird);
  EXPECT_EQ(network_.take_one<Publish>(directory()).range, kRun);

  read(holder_, 1);
  EXPECT_TRUE(is_unanswered(holder_));
  change(kRun, pair(kThird, kSecond, 2));
  EXPECT_EQ(answer(holder_).verdict, Verdict::kNotHere);
  EXPECT_EQ(network_.take<Mapping>(holder_).at(0).message.location.primary, kThird);

  EXPECT_EQ(shard_.stats().pages_held, 1U);
  tell(partner(kThird), network_.take_one<Handover>(partner(kThird)));
  EXPECT_EQ(shard_.stats().pages_held, 0U);
}

TEST_F(Moves, TheEchoOfAnEarlierMoveDoesNotFreeALaterOnesCopy) {
  acknowledge_revocation();
  confirm_pages(kThird);
  change(kRun, pair(kThird, kSecond, 2));
  const auto earlier = network_.take_one<Handover>(partner(kThird));

  Placement returned = pair(kSelf, kSecond, 3);
  change(kRun, returned);
  returned.target = kThird;
  returned.since = Epoch{4};
  returned.slice = 256;
  change(kRun, returned);
  pass(Settings{}.revoke_deadline);
  confirm_pages(kThird);
  change(kRun, pair(kThird, kSecond, 4));

  tell(partner(kThird), earlier);
  EXPECT_EQ(shard_.stats().pages_held, 1U);
  tell(partner(kThird), Handover{kRun, Epoch{4}});
  EXPECT_EQ(shard_.stats().pages_held, 0U);
}

TEST_F(Moves, ASilentHolderIsFencedUntilItHasDroppedEverything) {
  ASSERT_EQ(network_.take_one<Revoke>(holder_).range, kRun);
  pass(Settings{}.revoke_deadline);
  EXPECT_NE(bulk(kThird), kNoLink);
  const auto fence = network_.take_one<Revoke>(holder_);
  EXPECT_EQ(fence.range, kEverything);
  read(holder_, 1);
  EXPECT_EQ(answer(holder_).verdict, Verdict::kBusy);
}

TEST_F(Moves, NoTimeoutThawsASliceOnceItHasAskedToPublish) {
  acknowledge_revocation();
  confirm_pages(kThird);
  pass(Settings{}.copy_timeout * 2);
  write(holder_, 1, 2, 0xbb);
  pass(500ms);
  EXPECT_EQ(answer(holder_).verdict, Verdict::kUnavailable);
  EXPECT_EQ(shard_.stats().unfinished_writes, 0U);
  EXPECT_TRUE(network_.take<Abandon>(directory()).empty());
}

/// The directory has been asked to publish the written page, and news of other pages comes first.
class PartlyDecidedMoves : public Moves {
 protected:
  static constexpr PageKey kMiddle = kRun.first + 40;
  static constexpr PageKey kTail = kRun.first + 60;

  void SetUp() override {
    Moves::SetUp();
    acknowledge_revocation();
    confirm_pages(kThird);
    ASSERT_EQ(network_.take_one<Publish>(directory()).range, kRun);
  }
  void tell_all(std::vector<pagepool::Run> runs) {
    View view{.complete = true, .self = kSelf, .position = {1, 1}, .horizon = Epoch{3}, .newest = kThird};
    for (const ShardId shard : {kSelf, kSecond, kThird}) view.members.push_back({shard, address_of(shard)});
    view.runs = std::move(runs);
    view.newest_client = kNewestClient;
    view.enrolled.push_back({ClientId{1}});
    tell(directory(), view);
  }
  [[nodiscard]] Placement intent() const { return *shard_.context()->table.placement_of(kPage); }
  [[nodiscard]] bool takes_write() {
    write(holder_, 1, 2, 0xbb);
    return shard_.stats().unfinished_writes > 0;
  }
};

TEST_F(PartlyDecidedMoves, StayFrozenWhenTheirEndIsCutOff) {
  change({kTail, kRun.end}, {});
  EXPECT_FALSE(takes_write());
  change({kRun.first, kTail}, pair(kThird, kSecond, 2));
  EXPECT_EQ(answer(holder_).verdict, Verdict::kNotHere);
}

TEST_F(PartlyDecidedMoves, StayFrozenWhenACompleteViewLacksTheirEnd) {
  tell_all({{{kRun.first, kTail}, intent()}});
  EXPECT_FALSE(takes_write());
  EXPECT_EQ(network_.take<Publish>(directory()).size(), 1);
  change({kRun.first, kTail}, pair(kSelf, kSecond, 3));
  EXPECT_FALSE(shard_.mover()->awaits_decision(kPage));
}

// The first slice has come back as a backup, and the second has only left.
TEST_F(PartlyDecidedMoves, GoOnBehindSlicesThatACompleteViewTellsOfOutOfOrder) {
  const Placement rest = intent();
  tell_all({{{kRun.first, kMiddle}, pair(kThird, kSelf, 3)}, {{kTail, kRun.end}, rest}});
  EXPECT_FALSE(shard_.mover()->is_frozen(kTail - 1));
  EXPECT_TRUE(shard_.mover()->is_frozen(kTail));
  change({kTail, kRun.end}, pair(kThird, kSecond, 2));
  EXPECT_FALSE(shard_.mover()->is_frozen(kTail));
}

class FrozenReads : public Moves {
 protected:
  void ask_to_publish() {
    acknowledge_revocation();
    confirm_pages(kThird);
  }
  /// This shard's own View has the index 1.
  void answer_pings(ShardId holder, uint64_t applied) {
    for (const auto& [ping, none] : network_.take<Ping>(partner(holder)))
      tell(partner(holder),
           Pong{.number = ping.number, .asked = ping.asked, .lease = ping.lease, .applied = applied});
  }
};

TEST_F(FrozenReads, NeedOnlyTheLeaseUntilTheSourceAsksToPublish) {
  acknowledge_revocation();
  give_credit(kThird);
  ASSERT_FALSE(network_.take<Pages>(bulk(kThird)).empty());
  read(holder_, 1);
  grant_leases(kSecond);
  EXPECT_EQ(answer(holder_).version, 1U);
}

TEST_F(FrozenReads, ThenNeedAFreshWordFromTheTargetAndTheBackup) {
  ask_to_publish();
  for (const auto& [first, last] : {std::pair(kSecond, kThird), std::pair(kThird, kSecond)}) {
    for (const ShardId holder : {first, last}) answer_pings(holder, 1);
    read(holder_, 1);
    answer_pings(first, 1);
    EXPECT_TRUE(is_unanswered(holder_));
    answer_pings(last, 1);
    EXPECT_EQ(answer(holder_).version, 1U);
  }
}

TEST_F(FrozenReads, WaitIfTheBackupHasHeardMore) {
  ask_to_publish();
  read(holder_, 1);
  answer_pings(kThird, 1);
  answer_pings(kSecond, 2);
  EXPECT_TRUE(is_unanswered(holder_));
}

TEST_F(FrozenReads, WaitForTheDecisionIfTheTargetDoesNotSayOrHasHeardMore) {
  ask_to_publish();
  for (const uint64_t applied : {0, 2}) {
    read(holder_, 1);
    answer_pings(kThird, applied);
    answer_pings(kSecond, 1);
    EXPECT_TRUE(is_unanswered(holder_));
  }
  change(kRun, pair(kThird, kSecond, 2));
  EXPECT_EQ(network_.take<Answer>(holder_).at(0).message.verdict, Verdict::kNotHere);
}

// The move is published, the backup is evicted, and this shard, unaware, is appointed in its place and grants
// the target a lease. When the target is evicted too, this shard is to merge.
TEST_F(Moves, ASourceThatMissesItsDecisionAndIsToMergeWaitsOutItsGrant) {
  constexpr ShardId kFourth{4};
  acknowledge_revocation();
  confirm_pages(kThird);
  std::ignore = network_.take_one<Publish>(directory());
  tell(connect_peer(kThird), Ping{1, now_, kStageSettings.read_lease});
  const Instant granted_until = now_ + kStageSettings.read_lease - 1ms;

  Placement merging = pair(kSelf, kNoShard, 4);
  merging.condition = Condition::kMerging;
  merging.incoming = kFourth;
  merging.since = Epoch{3};
  merging.lineage = {.former = kSecond, .survivor = kThird, .partial_backups = {kSelf}};
  merging.sources = {kSecond};
  View view{.self = kSelf, .position = {1, 1}, .horizon = merging.epoch, .newest = kFourth};
  view.members = {{kSecond, address_of(kSecond), true, kFourth},
                  {kThird, address_of(kThird), true},
                  {kFourth, address_of(kFourth)}};
  view.runs = {{kRun, merging}};
  tell(directory(), view);
  tell(connect_peer(kFourth), Pages{1, Purpose::kMerge, merging.epoch, kSecond, kRun});
  std::vector<Sent<Filled>> reports;
  for (int round = 0; round < 20 && reports.empty(); ++round) {
    confirm_pages(kFourth);
    reports = network_.take<Filled>(directory());
  }
  EXPECT_EQ(reports.size(), 1);
  EXPECT_GE(now_, granted_until);
}

TEST_F(Moves, AFullTargetLeavesThePagesAtTheSource) {
  acknowledge_revocation();
  give_credit(kThird);
  const auto chunk = network_.take_one<Pages>(bulk(kThird));
  tell(bulk(kThird), PagesReceived{chunk.transfer, chunk.range, 1, Receipt::kFull});
  EXPECT_EQ(network_.take_one<Abandon>(directory()).range, kRun);
  read(holder_, 1);
  grant_leases(kSecond);
  EXPECT_EQ(answer(holder_).version, 1U);
}

TEST_F(Moves, AClientHearsOfAFinishedMoveWithItsNextAnswer) {
  constexpr Range kOther{kRun.end, kRun.end + 100};
  change(kOther, pair(kSelf, kSecond, 1));
  acknowledge_revocation();
  confirm_pages(kThird);
  change(kRun, pair(kThird, kSecond, 2));
  EXPECT_TRUE(network_.take<Mapping>(holder_).empty());

  Access elsewhere = access(Operation::read, 1);
  elsewhere.key = kOther.first;
  elsewhere.mapped = true;
  tell(holder_, elsewhere);
  const auto news = network_.take_one<Mapping>(holder_);
  EXPECT_EQ(news.range, kRun);
  EXPECT_EQ(news.location.primary, kThird);
  tell(holder_, elsewhere);
  EXPECT_TRUE(network_.take<Mapping>(holder_).empty());
}

/// A holder of a shard that is being drained, which has three small extents and then one of the largest size.
class DrainedMoves : public ShardStage {
 protected:
  static constexpr Range kNext{kRun.end, kRun.end + 100};
  static constexpr Range kLast{kNext.end, kNext.end + 100};
  static constexpr Range kLarge{kLast.end, kLast.end + Settings{}.move_range_pages};

  void SetUp() override {
    start(pair(kSelf, kSecond, 1));
    for (const Range range : {kNext, kLast, kLarge}) show(range, kNoShard, false);
    holder_ = connect_client(1);
    ASSERT_TRUE(is_granted(kNext));
  }

  void show(Range range, ShardId target, bool revokes_ahead, Range extent = {}) {
    View view{.self = kSelf, .position = {1, 1}, .horizon = Epoch{2}, .newest = kThird};
    Placement placement = pair(kSelf, kSecond, 1);
    placement.extent = extent.empty() ? range.first : extent.first;
    placement.target = target;
    placement.since = target != kNoShard ? Epoch{++intents_} : Epoch{};
    placement.slice = 256;
    view.runs.push_back({range, placement});
    view.newest_client = kNewestClient;
    view.drains = target != kNoShard;
    view.revokes_ahead = revokes_ahead;
    tell(directory(), view);
  }

  bool is_granted(Range range) {
    Access read = access(Operation::read, 1);
    read.key = range.first;
    tell(holder_, read);
    return std::ranges::any_of(network_.take<Mapping>(holder_),
                               [](const auto& sent) { return sent.message.granted; });
  }

  std::vector<Range> revoked() {
    pass(1ms);
    std::vector<Range> ranges;
    for (const auto& sent : network_.take<Revoke>(holder_)) ranges.push_back(sent.message.range);
    return ranges;
  }

  LinkId holder_{};
  uint64_t intents_ = 1;
};

TEST_F(DrainedMoves, OneRevocationCoversTheNextGibibyteAndNoMore) {
  ASSERT_TRUE(is_granted(kLarge));
  show(kNext, kThird, true);
  EXPECT_EQ(revoked(), (std::vector<Range>{{kRun.first, kLast.end}}));
  EXPECT_TRUE(is_granted(kLarge));
  show(kRun, kThird, true);
  show(kLast, kThird, true);
  EXPECT_EQ(revoked(), std::vector<Range>{});
  show(kLarge, kThird, true);
  EXPECT_EQ(revoked(), std::vector{kLarge});
}

TEST_F(DrainedMoves, InBatchesEachHasItsOwnRevocation) {
  std::vector<Range> moved;
  for (PageKey key = kNext.first; key < kNext.first + 5; ++key)
    show(moved.emplace_back(only(key)), kThird, false, kNext);
  EXPECT_EQ(revoked(), moved);
  EXPECT_TRUE(is_granted(kLast));
}

TEST_F(DrainedMoves, ThoseThatShareARevocationEachWaitForIt) {
  show(kRun, kThird, true);
  show(kNext, kThird, true);
  const auto revoke = network_.take_one<Revoke>(holder_);
  EXPECT_TRUE(revoke.range.covers(kNext));
  EXPECT_EQ(bulk(kThird), kNoLink);
  tell(holder_, Revoked{revoke.id});
  confirm_pages(kThird);
  EXPECT_EQ(network_.take<Publish>(directory()).size(), 2U);
}

TEST_F(DrainedMoves, NothingThatWasRevokedAheadIsGrantedUntilTheDrainStops) {
  show(kRun, kThird, true);
  tell(holder_, Revoked{network_.take_one<Revoke>(holder_).id});
  EXPECT_FALSE(is_granted(kLast));
  show(kRun, kNoShard, false);
  for (int beat = 0; beat < 4; ++beat) pass(Settings{}.heartbeat);
  EXPECT_TRUE(is_granted(kLast));
}

}  // namespace
}  // namespace pagepool
