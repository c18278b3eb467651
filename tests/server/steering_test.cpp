#include "server/scheduling/steering.h"

#include <gtest/gtest.h>

#include <utility>

namespace pagepool {
namespace {

/// A link that queues whenever it is offered more than it carries.
class Steer : public testing::Test {
 protected:
  static constexpr Duration kRound = 3ms;

  /// Returns how many rounds met a queue.
  int run(Duration length, Steering::Round round) {
    int queued = 0;
    for (const Instant end = now_ + length; now_ < end;) {
      round.end = now_ += kRound;
      round.throughput = std::min(steering_.allowed(), link_);
      round.paced = true;
      round.queued = steering_.allowed() > link_ || noisy_;
      queued += round.queued ? 1 : 0;
      steering_.on_round(round);
    }
    return queued;
  }
  int copy_for(Duration length) { return run(length, {.serving = true}); }
  void measure_then_rest() {
    run(200ms, {.trial = true});
    ASSERT_TRUE(steering_.trusts_a_capacity());
    now_ += 1h;
  }
  [[nodiscard]] double share() const { return steering_.allowed() / link_; }

  Steering steering_;
  Instant now_{1h};
  double link_ = 150'000;
  bool noisy_ = false;
};

TEST_F(Steer, WithoutATrialTheFirstCopiesSearch) {
  EXPECT_GT(copy_for(1s), 0);
  EXPECT_NEAR(share(), 0.65, 0.05);
}

TEST_F(Steer, AfterATrialTheyReachTheirShareWithNoQueue) {
  measure_then_rest();
  EXPECT_EQ(copy_for(100ms), 0);
  EXPECT_NEAR(share(), 0.65, 0.05);
  EXPECT_EQ(copy_for(9s), 0);
}

TEST_F(Steer, WhatComesInHasALargerShareButNotInATrial) {
  measure_then_rest();
  EXPECT_EQ(steering_.allowed_in(), steering_.allowed());
  copy_for(100ms);
  EXPECT_NEAR(steering_.allowed_in() / link_, 0.85, 0.02);
}

TEST_F(Steer, SearchesTakeUnderAThousandthOfALongDrain) {
  measure_then_rest();
  EXPECT_LT(copy_for(15min) * kRound, Duration{15min} / 1000);
}

TEST_F(Steer, ALinkThatWasSlowedSinceTheTrialGetsItsOwnShare) {
  measure_then_rest();
  link_ /= 20;
  copy_for(1s);
  EXPECT_NEAR(share(), 0.65, 0.05);
  EXPECT_LE(steering_.capacity(), link_);
}

TEST_F(Steer, ALinkThatIsSlowedDuringADrainDoesToo) {
  measure_then_rest();
  copy_for(1min);
  link_ /= 3;
  copy_for(1min);
  EXPECT_EQ(copy_for(1s), 0);
  EXPECT_NEAR(share(), 0.65, 0.05);
}

TEST_F(Steer, ALinkThatHasBecomeFasterIsFoundByTheNextSearch) {
  measure_then_rest();
  link_ *= 4;
  copy_for(12s);
  EXPECT_NEAR(share(), 0.65, 0.05);
}

TEST_F(Steer, OnASlowLinkEvenATrialThatWasCutShortSparesShortDrainsTheirSearches) {
  link_ = 1500;
  steering_.prepare_for_trial();
  run(4 * kRound, {.trial = true});
  ASSERT_FALSE(steering_.trusts_a_capacity());
  for (int drain = 0; drain < 3; ++drain) {
    now_ += 1h;
    EXPECT_EQ(copy_for(9s), 0);
    EXPECT_NEAR(share(), 0.65, 0.05);
  }
}

TEST_F(Steer, ATrialWhoseThreadWasSlowHoldsNoDrainBack) {
  steering_.prepare_for_trial();
  for (int round = 0; round < 60; ++round)
    steering_.on_round({.end = now_ += kRound, .throughput = 3000, .starved = true, .trial = true});
  now_ += 1h;
  copy_for(1s);
  EXPECT_NEAR(share(), 0.65, 0.05);
}

TEST_F(Steer, ATrialThatCarriedMoreAfterItsOnlyResultGoesByThat) {
  const double whole = std::exchange(link_, link_ / 2);
  while (steering_.capacity() == 0) run(kRound, {.trial = true});
  link_ = whole;
  for (int round = 0; round < 10; ++round)
    steering_.on_round({.end = now_ += kRound, .throughput = link_, .paced = true, .trial = true});
  now_ += 1h;
  run(1s, {.serving = true, .blind = true});
  EXPECT_NEAR(share(), 0.65, 0.05);
}

TEST_F(Steer, ASearchThatSaturatedThreadsEndedIsRepeatedAtOnce) {
  for (int round = 0; round < 10; ++round)
    steering_.on_round({.end = now_ += kRound, .throughput = link_, .trial = true});
  now_ += 1h;
  copy_for(6 * kRound);
  noisy_ = true;
  copy_for(4 * kRound);
  noisy_ = false;
  run(150ms, {.serving = true, .blind = true});
  EXPECT_NEAR(share(), 0.65, 0.05);
}

TEST_F(Steer, AStallOnTheWayUpIsNotTakenForTheCapacity) {
  measure_then_rest();
  copy_for(6 * kRound);
  for (int round = 0; round < 3; ++round)
    steering_.on_round({.end = now_ += kRound, .throughput = 1000, .queued = true, .serving = true});
  copy_for(50ms);
  EXPECT_NEAR(share(), 0.65, 0.05);
}

TEST_F(Steer, JitterOnTheWayUpDoesNotOverruleTheTrial) {
  measure_then_rest();
  copy_for(6 * kRound);
  noisy_ = true;
  copy_for(4 * kRound);
  noisy_ = false;
  copy_for(50ms);
  EXPECT_NEAR(share(), 0.65, 0.05);
}

TEST_F(Steer, ThePaceIsBackSoonAfterLongNoise) {
  measure_then_rest();
  copy_for(1s);
  noisy_ = true;
  copy_for(2min);
  noisy_ = false;
  copy_for(1s);
  EXPECT_GT(share(), 0.6);
}

}  // namespace
}  // namespace pagepool
