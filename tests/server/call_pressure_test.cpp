#include "server/scheduling/call_pressure.h"

#include <gtest/gtest.h>

#include "server/scheduling/reservations.h"

namespace pagepool {
namespace {

class Pressure : public testing::Test {
 protected:
  /// The share that a repair keeps after 10,000 such accesses a second.
  double hear(Duration span, uint32_t queued_us, uint32_t patience_us = 47'000) {
    for (const Instant end = now + span; now < end; now += 100us)
      pressure.on_access({.patience_us = patience_us, .queued_us = queued_us}, now);
    return reservation_of({Priority::kRepair}, pressure.calls(now)).share;
  }

  CallPressure pressure;
  Instant now{1h};
};

TEST_F(Pressure, ARepairGivesWayWhileShortCallsQueueAndNeverStops) {
  EXPECT_EQ(hear(10ms, 4'000), 1.0 / 32);
  EXPECT_EQ(hear(300ms, 500), 1.0 / 3);
}

TEST_F(Pressure, ItEndsWithTheAccesses) {
  ASSERT_LT(hear(1s, 10'000), 0.1);
  EXPECT_EQ(pressure.calls(now + 300ms), Calls::kPatient);
}

TEST_F(Pressure, NeitherPatientCallsNorAFewSlowOnesPress) {
  EXPECT_EQ(hear(1s, 40'000, 1'000'000), 1.0 / 3);
  for (int burst = 0; burst < 100; ++burst) {
    hear(400us, 150'000);
    ASSERT_EQ(hear(4ms, 500), 1.0 / 3);
  }
}

TEST_F(Pressure, OnlyShortCallsBoundARepairsPartOfARound) {
  const auto most = [&] { return reservation_of({Priority::kRepair}, pressure.calls(now)).most_of_round; };
  hear(10ms, 500);
  EXPECT_LT(most(), 500us);
  for (int burst = 0; burst < 100; ++burst) {
    hear(400us, 500);
    hear(4ms, 500, 1'000'000);
  }
  EXPECT_EQ(most(), Duration::max());
}

TEST(Reservations, AnOperatorsRateAndAnAwaitedCopyHoldAgainstAnyLoad) {
  EXPECT_EQ(reservation_of({Priority::kDrain, true}, Calls::kPressed).share, 1.0 / 3);
  EXPECT_EQ(reservation_of({Priority::kAwaited}, Calls::kPressed).share, 1.0 / 3);
  EXPECT_EQ(reservation_of({Priority::kDrain}, Calls::kPatient).share, 1.0 / 8);
  EXPECT_EQ(reservation_of({Priority::kDrain}, Calls::kPressed).share, 1.0 / 32);
  EXPECT_EQ(reservation_of({Priority::kRebalance, true}, Calls::kPatient).share, 1.0 / 32);
}

}  // namespace
}  // namespace pagepool
