#include "server/scheduling/steering.h"

#include <gtest/gtest.h>

#include "server/scheduling/delay_gauge.h"

namespace pagepool {
namespace {

/// A link that queues whenever it is offered more than it carries.
class Steer : public testing::Test {
 protected:
  static constexpr Duration kRound = 3ms;

  /// Returns how many rounds met a queue.
  int run(Duration length, Steering::Round round) {
    int queued = 0;
    round.length = round.shortest = kRound;
    round.foreground = foreground_;
    for (const Instant end = now_ + length; now_ < end;) {
      const double offered = foreground_ + pace();
      const double carried = std::min({offered, link_, senders_});
      round.end = now_ += kRound;
      round.throughput = noisy_ ? carried / 2 : carried;
      round.held_back = true;
      backlog_ = std::clamp(backlog_ + std::min(offered, senders_) / link_ - 1, 0.0, 0.25);
      round.queued = backlog_ > 0.03 || carried > link_ * calm_up_to_ || noisy_;
      queued += round.queued ? 1 : 0;
      steering_.on_round(round);
    }
    return queued;
  }
  int copy_for(Duration length) { return run(length, {.serving = true}); }
  void disturb_for(Duration length, bool busy = false) {
    noisy_ = true;
    run(length, {.busy = busy, .serving = true});
    noisy_ = false;
  }
  void measure_then_rest() {
    run(400ms, {.trial = true});
    ASSERT_TRUE(steering_.is_sure());
    rest();
  }
  void rest() {
    steering_.on_round({.end = now_ += 1h, .length = 1h, .shortest = kRound, .serving = true});
    backlog_ = 0;
  }
  [[nodiscard]] double pace() const { return std::max(steering_.pace(direction_, foreground_), 0.0); }
  [[nodiscard]] double share() const { return pace() / link_; }

  Steering steering_;
  Instant now_{1h};
  Direction direction_ = Direction::kIn;
  double link_ = 150'000;
  double senders_ = 1e9;  ///< What they can send, with no queue here.
  double foreground_ = 0;
  double calm_up_to_ = 1;  ///< The share of the link above which accesses queue.
  double backlog_ = 0;     ///< In rounds.
  bool noisy_ = false;
};

TEST_F(Steer, WithoutATrialTheFirstCopiesFindTheEdge) {
  EXPECT_GT(copy_for(2s), 0);
  EXPECT_NEAR(share(), 0.89, 0.05);
}

TEST_F(Steer, AfterATrialTheyReachTheirShareWithNoQueue) {
  measure_then_rest();
  EXPECT_EQ(copy_for(100ms), 0);
  EXPECT_NEAR(share(), 0.89, 0.05);
  EXPECT_LE(copy_for(9s), 3);
}

TEST_F(Steer, TheWayOutIsLeftEmptier) {
  measure_then_rest();
  direction_ = Direction::kOut;
  copy_for(2s);
  EXPECT_NEAR(share(), 0.65, 0.05);
}

TEST_F(Steer, TheMoreAccessesTakeTheEmptierTheLinkIsLeft) {
  measure_then_rest();
  foreground_ = link_ * 0.4;
  copy_for(2s);
  EXPECT_NEAR(share() + 0.4, 0.67, 0.05);
}

TEST_F(Steer, WhereAccessesQueueOnALinkThatIsNotFullTheShareFalls) {
  measure_then_rest();
  calm_up_to_ = 0.78;
  copy_for(2s);
  EXPECT_LT(copy_for(1min) * kRound, Duration{1min} / 50);
  EXPECT_GT(share(), 0.6);
}

TEST_F(Steer, ClimbsTakeUnderAThousandthOfALongDrain) {
  measure_then_rest();
  EXPECT_LT(copy_for(15min) * kRound, Duration{15min} / 1000);
}

TEST_F(Steer, ALinkThatWasSlowedSinceTheTrialGetsItsOwnShare) {
  measure_then_rest();
  link_ /= 20;
  copy_for(2s);
  EXPECT_NEAR(share(), 0.89, 0.05);
  EXPECT_LE(steering_.shown(), link_);
}

TEST_F(Steer, ALinkThatIsSlowedDuringADrainDoesToo) {
  measure_then_rest();
  copy_for(1min);
  link_ /= 3;
  copy_for(1min);
  EXPECT_EQ(copy_for(1s), 0);
  EXPECT_NEAR(share(), 0.89, 0.05);
}

TEST_F(Steer, ATrialThatFoundTooLittleCostsUnderASecond) {
  measure_then_rest();
  link_ *= 4;
  copy_for(1s);
  EXPECT_NEAR(share(), 0.89, 0.05);
}

TEST_F(Steer, SlowSendersAreNotTakenForTheEdge) {
  senders_ = link_ / 4;
  copy_for(1min);
  senders_ = link_;
  copy_for(50ms);
  EXPECT_GT(share(), 0.85);
}

TEST_F(Steer, AStallOnTheWayUpIsNotTakenForTheEdge) {
  measure_then_rest();
  copy_for(6 * kRound);
  for (int round = 0; round < 3; ++round)
    steering_.on_round({.end = now_ += kRound, .throughput = 1000, .queued = true, .serving = true});
  copy_for(50ms);
  EXPECT_NEAR(share(), 0.89, 0.05);
}

TEST_F(Steer, JitterOnTheWayUpDoesNotOverruleTheTrial) {
  measure_then_rest();
  copy_for(6 * kRound);
  disturb_for(4 * kRound);
  copy_for(50ms);
  EXPECT_NEAR(share(), 0.89, 0.05);
}

TEST_F(Steer, NoiseThatKeepsComingBackDoesNotWearThePaceDown) {
  measure_then_rest();
  for (int spell = 0; spell < 100; ++spell) {
    copy_for(100ms);
    EXPECT_GT(share(), 0.8) << spell;
    disturb_for(4 * kRound);
  }
}

TEST_F(Steer, AQueueForThreadsDoesNotLowerTheEdge) {
  measure_then_rest();
  copy_for(1s);
  disturb_for(10s, true);
  EXPECT_GT(steering_.shown(), 0.9 * link_);
}

TEST_F(Steer, ThePaceIsBackSoonAfterLongNoise) {
  measure_then_rest();
  copy_for(1s);
  disturb_for(2min);
  copy_for(1s);
  EXPECT_GT(share(), 0.6);
}

TEST(DelayGauges, AProbeMayBeLateByTheWaitsForThreads) {
  DelayGauge gauge;
  gauge.on_probe(900us, 100us, 400us);
  EXPECT_EQ(gauge.thread_delay(), 800us);
  EXPECT_FALSE(gauge.are_threads_behind());
}

}  // namespace
}  // namespace pagepool
