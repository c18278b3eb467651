#include "tests/server/shard_stage.h"

namespace pagepool {
namespace {

class Moves : public ShardStage {
 protected:
  /// One holder has written one page, and the directory has committed an intent to move the run.
  void SetUp() override {
    start(pair(kSelf, kSecond, 1));
    holder_ = connect_host(1);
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

TEST_F(Moves, AHostHearsOfAFinishedMoveWithItsNextAnswer) {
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

/// A holder of a node that is being drained, which has three runs.
class DrainedMoves : public ShardStage {
 protected:
  static constexpr Range kNext{kRun.end, kRun.end + 100};
  static constexpr Range kLast{kNext.end, kNext.end + 100};

  void SetUp() override {
    start(pair(kSelf, kSecond, 1));
    for (const Range range : {kNext, kLast}) show(range, kNoNode, false);
    holder_ = connect_host(1);
    ASSERT_TRUE(is_granted(kNext));
  }

  void show(Range range, NodeId target, bool drains) {
    View view{.self = kSelf, .position = {1, 1}, .horizon = Epoch{2}, .newest = kThird};
    Placement placement = pair(kSelf, kSecond, 1);
    placement.extent = range.first;
    placement.target = target;
    placement.since = target != kNoNode ? Epoch{2} : Epoch{};
    placement.slice = 256;
    view.runs.push_back({range, placement});
    view.newest_host = kNewestHost;
    view.drains = drains;
    tell(directory(), view);
  }

  bool is_granted(Range range) {
    Access read = access(Operation::read, 1);
    read.key = range.first;
    tell(holder_, read);
    return std::ranges::any_of(network_.take<Mapping>(holder_),
                               [](const auto& sent) { return sent.message.granted; });
  }

  LinkId holder_{};
};

TEST_F(DrainedMoves, OneRevocationServesThemAllAndEachWaitsForIt) {
  show(kRun, kThird, true);
  show(kNext, kThird, true);
  const auto revoke = network_.take_one<Revoke>(holder_);
  EXPECT_EQ(revoke.range, kEverything);
  EXPECT_EQ(bulk(kThird), kNoLink);
  tell(holder_, Revoked{revoke.id});
  confirm_pages(kThird);
  EXPECT_EQ(network_.take<Publish>(directory()).size(), 2U);
}

TEST_F(DrainedMoves, NothingIsGrantedUntilTheDrainStops) {
  show(kRun, kThird, true);
  tell(holder_, Revoked{network_.take_one<Revoke>(holder_).id});
  EXPECT_FALSE(is_granted(kLast));
  show(kRun, kNoNode, false);
  for (int beat = 0; beat < 4; ++beat) pass(Settings{}.heartbeat);
  EXPECT_TRUE(is_granted(kLast));
}

}  // namespace
}  // namespace pagepool
