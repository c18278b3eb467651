#include <gtest/gtest.h>

#include "protocol/lulls.h"

namespace pagepool {
namespace {

/// A thread whose accesses take 20 us each, and whose copies take 50 us a step.
class Debt : public testing::Test {
 protected:
  static constexpr Duration kAccess = 20us;
  static constexpr Duration kStep = 50us;

  /// Serves accesses for `busy` without a lull, and returns the time that copies took in between.
  Duration serve(Duration busy, const ReservedShare& reserved, bool has_work = true) {
    Duration taken{};
    for (Duration served{}; served < busy; served += kAccess) {
      debt_.on_foreground(kAccess, reserved);
      for (; debt_.is_due(reserved); taken += kStep) debt_.on_step(Leeway::kReserved, kStep, has_work);
    }
    return taken;
  }
  void rest(int steps) {
    for (; steps > 0; --steps) debt_.on_step(Leeway::kLull, kStep, true);
  }

  BackgroundDebt debt_;
};

TEST_F(Debt, CopiesGetTheirShareOfAThreadThatHasNoLull) {
  for (const double share : {1.0 / 3, 1.0 / 8, 1.0 / 32}) {
    const Duration taken = serve(1s, {share, 2ms});
    EXPECT_NEAR(seconds(taken) / seconds(taken + 1s), share, 0.002);
  }
}

TEST_F(Debt, ABoundOnEachRoundCutsTheShareAsRoundsGrowButNotToNothing) {
  const auto share_in_rounds_of = [&](Duration round) {
    Duration taken{};
    for (Duration served{}; served < 1s; served += round) {
      debt_.begin_round();
      taken += serve(round, {1.0 / 3, 1ms, 100us});
    }
    return seconds(taken) / seconds(taken + 1s);
  };
  EXPECT_NEAR(share_in_rounds_of(200us), 1.0 / 3, 0.002);
  EXPECT_NEAR(share_in_rounds_of(1ms), 0.11, 0.01);
  EXPECT_NEAR(share_in_rounds_of(50ms), kLeastShare, 0.003);
}

TEST_F(Debt, TheyGoBeforeNoAccessWhileLullsGiveThemAsMuch) {
  for (int spell = 0; spell < 100; ++spell) {
    ASSERT_EQ(serve(1400us, {1.0 / 8, 2ms}), 0s);
    rest(5);
  }
}

TEST_F(Debt, BriefLullsDoNotCostThemTheirShare) {
  Duration taken{};
  for (int spell = 0; spell < 1000; ++spell) {
    taken += serve(800us, {1.0 / 3, 1ms}) + kStep;
    rest(1);
  }
  EXPECT_NEAR(seconds(taken) / seconds(taken + 800ms), 1.0 / 3, 0.01);
}

TEST_F(Debt, NeitherLongLullsNorUnusedTimeIsHeldAgainstAnybody) {
  rest(10'000);
  EXPECT_EQ(serve(1ms, {1.0 / 3, 1ms}), 500us);
  std::ignore = serve(1s, {1.0 / 3, 1ms}, false);
  EXPECT_LE(serve(1ms, {1.0 / 3, 1ms}), 500us);
}

TEST_F(Debt, APauseOfTheThreadIsSoonPaidFor) {
  debt_.on_foreground(1min, kUrgent);
  EXPECT_LE(serve(kAccess, kUrgent), 5ms);
  debt_.on_step(Leeway::kReserved, 1min, true);
  EXPECT_GT(serve(1ms, kUrgent), 0s);
}

}  // namespace
}  // namespace pagepool
