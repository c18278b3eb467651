#include "server/links/client_clock.h"

#include <gtest/gtest.h>

namespace pagepool {
namespace {

/// The shard asks for a grant at 40 ms. The client's clock is an hour ahead.
class ClientClockReadings : public testing::Test {
 protected:
  void hear(Duration sent, Duration arrived) {
    clock_.observe(Instant{1h + sent}, Instant{arrived}, settings_);
  }
  [[nodiscard]] bool covers(Duration sent) const {
    return clock_.is_within(Instant{1h + sent}, Instant{40ms}, 20ms, settings_);
  }

 private:
  Settings settings_;
  ClientClock clock_;
};

TEST_F(ClientClockReadings, OneThatWaitedInAQueueDoesNotShortenTheLease) {
  hear(0ms, 0ms);
  hear(12ms, 30ms);
  EXPECT_TRUE(covers(55ms));
  EXPECT_FALSE(covers(56ms));
}

TEST_F(ClientClockReadings, OneFromAfterTheAskingCannotHideAPause) {
  hear(0ms, 0ms);
  hear(1041ms, 41ms);
  EXPECT_FALSE(covers(1041ms));
}

}  // namespace
}  // namespace pagepool
