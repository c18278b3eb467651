#include "server/links/port_gauge.h"

#include <gtest/gtest.h>

namespace pagepool {
namespace {

class Port : public testing::Test {
 protected:
  static constexpr Duration kHeartbeat = 50ms;

  /// Each heartbeat has one Ping, and each Ping takes as long. Returns whether a queue ever stood.
  bool beat_for(Duration span, Duration round_trip) {
    bool stood = false;
    for (const Instant end = now + span; now < end; now += kHeartbeat) {
      gauge.on_asked(now, kHeartbeat);
      stood = stood || gauge.has_queue(now + round_trip);
      gauge.on_answered(round_trip, now + round_trip);
    }
    return stood;
  }

  PortGauge gauge;
  Instant now{1000s};
};

TEST_F(Port, HasAQueueFromTheSecondLateHeartbeatUntilAnyAnswerIsQuick) {
  EXPECT_FALSE(beat_for(2s, 1ms));
  EXPECT_FALSE(beat_for(kHeartbeat, 30ms));
  EXPECT_TRUE(beat_for(kHeartbeat, 30ms));
  gauge.on_answered(1ms, now);
  EXPECT_FALSE(gauge.has_queue(now));
}

TEST_F(Port, ThatLetsNoAnswerThroughHasAQueue) {
  EXPECT_FALSE(beat_for(2s, 1ms));
  EXPECT_FALSE(gauge.has_queue(now + 1h));
  gauge.on_asked(now, kHeartbeat);
  gauge.on_asked(now + kHeartbeat, kHeartbeat);
  EXPECT_TRUE(gauge.has_queue(now + kHeartbeat + 15ms));
}

TEST_F(Port, TheUsualDelayOfItsNetworkIsNoQueue) {
  for (int round = 0; round < 100; ++round) {
    EXPECT_FALSE(beat_for(2 * kHeartbeat, 25ms));
    EXPECT_FALSE(beat_for(kHeartbeat, 45ms));
    EXPECT_FALSE(beat_for(kHeartbeat, 5ms));
  }
}

TEST_F(Port, AQueueThatComesAndGoesNeverBecomesUsual) {
  EXPECT_FALSE(beat_for(2s, 1ms));
  for (int round = 0; round < 100; ++round) {
    ASSERT_TRUE(beat_for(1s, 18ms));
    beat_for(1s, 9ms);
  }
}

}  // namespace
}  // namespace pagepool
