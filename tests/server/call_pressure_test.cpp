#include "server/scheduling/copy_brake.h"

#include <gtest/gtest.h>

namespace pagepool {
namespace {

class Braking : public testing::Test {
 protected:
  /// The pace after 10,000 such accesses a second.
  double hear(Duration span, uint32_t queued_us, uint32_t patience_us = 47'000) {
    for (const Instant end = now + span; now < end; now += 100us)
      brake.on_access({.patience_us = patience_us, .queued_us = queued_us}, now);
    return brake.pace(now);
  }

  CopyBrake brake;
  Instant now{1h};
};

TEST_F(Braking, CopiesSlowWhileShortCallsQueueAndNeverStop) {
  EXPECT_EQ(hear(100ms, 10'000), CopyBrake::kLeastPace);
  EXPECT_EQ(hear(6s, 500), CopyBrake::kMostPace);
}

TEST_F(Braking, ItEndsWithTheAccesses) {
  ASSERT_EQ(hear(1s, 10'000), CopyBrake::kLeastPace);
  EXPECT_EQ(brake.pace(now + 1s), CopyBrake::kMostPace);
}

TEST_F(Braking, NeitherPatientCallsNorOneStallSlowCopies) {
  EXPECT_EQ(hear(1s, 40'000, 1'000'000), CopyBrake::kMostPace);
  hear(20ms, 150'000);
  EXPECT_EQ(hear(50ms, 500), CopyBrake::kMostPace);
}

}  // namespace
}  // namespace pagepool
