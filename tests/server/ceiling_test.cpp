#include "server/scheduling/ceiling.h"

#include <gtest/gtest.h>

namespace pagepool {
namespace {

class Capped : public testing::Test {
 protected:
  static constexpr uint64_t kRate = 10'000;
  static constexpr uint32_t kChunk = 8;

  /// Sends all that it is offered, and returns that as a share of the rate.
  double send_for(Duration length) {
    uint64_t sent = 0;
    for (const Instant end = now_ + length; now_ < end;) {
      const Ceiling::Offer offer = ceiling_.offer(kChunk, kRate, now_);
      if (offer.at > now_) {
        now_ = offer.at + 20us;
      } else {
        ceiling_.spend(offer.pages, kRate);
        sent += offer.pages;
      }
    }
    return static_cast<double>(sent) / seconds(length) / kRate;
  }

  Ceiling ceiling_;
  Instant now_{1h};
};

TEST_F(Capped, CopiesThatNothingHoldsBackKeepToTheRate) {
  EXPECT_EQ(ceiling_.offer(kChunk, kRate, now_).pages, kChunk);
  // Twelve chunks are paid for by then, and the thirteenth is not.
  EXPECT_DOUBLE_EQ(send_for(10ms), 0.96);
  EXPECT_NEAR(send_for(1s), 1, 0.001);
}

TEST_F(Capped, CopiesThatYieldToEveryBurstStillAverageTheRate) {
  double total = send_for(250ms);
  for (int burst = 1; burst < 20; ++burst) {
    now_ += 200ms;
    total += send_for(250ms);
  }
  const double average = total * 250 / (20 * 250 + 19 * 200);
  EXPECT_GT(average, 0.98);
  EXPECT_LE(average, 1);
}

TEST_F(Capped, ALongDelayIsMadeUpOnlyInPartAndAtTwiceTheRate) {
  send_for(1s);
  now_ += 1min;
  EXPECT_NEAR(send_for(100ms), 2, 0.02);
  EXPECT_NEAR(send_for(10s), 1.02, 0.005);
}

TEST_F(Capped, TheWaitAtTheEndOfAMoveIsMadeUpInTheNext) {
  double total = 0;
  for (int move = 0; move < 50; ++move) {
    total += send_for(90ms);
    now_ += 10ms;
    ceiling_.rest(now_);
    now_ += 1s;
  }
  EXPECT_NEAR(total / 50 * 0.9, 0.995, 0.005);
}

TEST_F(Capped, TimeWithoutARatePaysForNothing) {
  send_for(1s);
  ceiling_.rest(now_);
  now_ += 1min;
  EXPECT_LE(send_for(100ms), 1.005);
}

}  // namespace
}  // namespace pagepool
