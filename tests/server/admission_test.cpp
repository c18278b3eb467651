#include "server/scheduling/admission.h"

#include <gtest/gtest.h>

namespace pagepool {
namespace {

class Allowing : public testing::Test {
 protected:
  static Access report(Duration queued, uint32_t used, Duration shortest = 100us) {
    return {.patience_us = 47'000,
            .shortest_us = static_cast<uint32_t>(shortest / 1us),
            .queued_us = static_cast<uint32_t>(queued / 1us),
            .used = Allowance{used * kPartsOfAttempt}};
  }

  /// 10,000 accesses a second, which take turns to give these reports.
  void hear(Duration span, const std::vector<Access>& reports) {
    for (const Instant end = now + span; now < end; now += 100us)
      std::ignore = admission.admits(reports[heard++ % reports.size()], need, now);
  }

  [[nodiscard]] double allowed() const {
    return static_cast<double>(raw(admission.allowance_for(need))) / kPartsOfAttempt;
  }

  void SetUp() override { hear(10ms, {report(0ms, 100)}); }

  Admission admission;
  Admission::Need need;
  Instant now{1000s};
  size_t heard = 0;
};

TEST_F(Allowing, ANewLinkDoesNotGetWhatAnotherHasAlone) {
  EXPECT_EQ(allowed(), 400);
  need = {};
  EXPECT_EQ(allowed(), 8);
}

TEST_F(Allowing, ManyIdleLinksShareWhatTheyMayBeginWith) {
  for (const auto& [links, attempts] : {std::pair{64U, 8}, {256U, 2}, {4000U, 1}, {1U, 8}}) {
    need = {};
    admission.age(need, links, now);
    EXPECT_EQ(allowed(), attempts);
  }
}

TEST_F(Allowing, AStandingQueueIsCutToItsTargetOnlyOnce) {
  hear(200ms, {report(50ms, 100)});
  EXPECT_NEAR(allowed(), 20, 1);
  hear(500ms, {report(50ms, 100)});
  EXPECT_NEAR(allowed(), 20, 1);
}

TEST_F(Allowing, AFewAttemptsAreCutOnlyForTwiceTheTarget) {
  hear(500ms, {report(18ms, 3)});
  EXPECT_NEAR(allowed(), 4, 0.1);
  hear(500ms, {report(30ms, 3)});
  EXPECT_NEAR(allowed(), 2, 0.1);
}

TEST_F(Allowing, TheAllowanceIsBackWithinASecond) {
  hear(200ms, {report(500ms, 1)});
  ASSERT_LT(allowed(), 1);
  hear(500ms, {report(0ms, 100)});
  EXPECT_EQ(allowed(), 400);
}

TEST_F(Allowing, AStallCutsNothing) {
  now += 150ms;
  hear(10ms, {report(150ms, 100)});
  hear(100ms, {report(0ms, 1)});
  EXPECT_EQ(allowed(), 400);
}

TEST_F(Allowing, OneSlowPathInThreeCutsNothing) {
  hear(1s, {report(300ms, 100), report(0ms, 1), report(0ms, 1)});
  EXPECT_EQ(allowed(), 400);
}

TEST_F(Allowing, AQueueIsCutThoughMostLinksBeganBehindIt) {
  const Access latecomer = report(2ms, 100, 48ms);
  hear(200ms, {report(50ms, 100), latecomer, latecomer});
  EXPECT_NEAR(allowed(), 20, 1);
}

TEST_F(Allowing, ALongPathIsNotTakenForAQueue) {
  const Access distant = report(2ms, 100, 48ms);
  hear(1s, {report(0ms, 100), distant, distant, distant, distant});
  hear(1s, {distant});
  EXPECT_EQ(allowed(), 400);
}

TEST_F(Allowing, OlderClientsAreNotGivenTheShareOfNewOnes) {
  const Access older{.patience_us = 47'000};
  hear(1s, {report(50ms, 100), older, older});
  EXPECT_EQ(allowed(), 400);
}

TEST_F(Allowing, OnlyWhatCannotBeAnsweredInTimeIsRefused) {
  Access hopeless = report(200ms, 100);
  EXPECT_TRUE(admission.admits(hopeless, need, now));
  hear(200ms, {hopeless});
  EXPECT_FALSE(admission.admits(hopeless, need, now));
  EXPECT_TRUE(admission.admits(report(0ms, 1), need, now));
  hopeless.patience_us = 1'000'000;
  EXPECT_TRUE(admission.admits(hopeless, need, now));
}

}  // namespace
}  // namespace pagepool
