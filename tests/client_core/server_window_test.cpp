#include "client_core/links/server_window.h"

#include <gtest/gtest.h>

namespace pagepool {
namespace {

class Window : public testing::Test {
 protected:
  void SetUp() override { window.on_round_trip(now - 1ms, now); }

  /// Sends as many as it takes, up to `most`, once it is open. Returns how many that were.
  int send(int most) {
    now = std::max(now + 1us, window.opens());
    sent = now;
    int count = 0;
    for (; count < most && window.is_open(now); ++count) window.on_sent();
    return count;
  }

  int round(Duration round_trip, int most = 64) {
    const int count = send(most);
    now += round_trip;
    for (int index = 0; index < count; ++index) window.on_answered(sent, now);
    return count;
  }

  ServerWindow window;
  Instant now{1000s};
  Instant sent{};
};

TEST_F(Window, HasNoLimitUntilThereIsAQueue) {
  for (const Duration round_trip : {1ms, 15ms, 1ms}) EXPECT_EQ(round(round_trip, 10'000), 10'000);
}

TEST_F(Window, HalvesInEachRoundTripBehindALongQueueAndThenPauses) {
  EXPECT_EQ(round(100ms), 64);
  for (const int most : {32, 16, 8, 4, 2, 1}) EXPECT_LE(round(100ms), most);
  for (int more = 0; more < 5; ++more) round(100ms);
  EXPECT_GT(window.opens(), now + 300ms);
  EXPECT_LT(window.opens(), now + 1s);
}

TEST_F(Window, OpensAgainSoonAfterTheQueueHasGone) {
  for (int slow = 0; slow < 12; ++slow) round(100ms);
  const Instant gone = now;
  while (round(1ms) < 64) ASSERT_LT(now, gone + 2s);
  now += 10s;
  EXPECT_EQ(round(1ms, 10'000), 10'000);
}

TEST_F(Window, AttemptsThatTimeOutNarrowItAndRenewalsEndThePause) {
  for (int call = 0; call < 30; ++call) {
    const int count = send(8);
    now += 100ms;
    for (int index = 0; index < count; ++index) window.on_overdue(sent, now);
  }
  EXPECT_FALSE(window.is_open(now + 300ms));
  for (int shard = 0; shard < 5; ++shard) window.on_round_trip(now - 1ms, now);
  EXPECT_TRUE(window.is_open(now));
}

TEST_F(Window, AttemptsThatWaitForTheirOtherServerDoNotNarrowIt) {
  for (int turn = 0; turn < 30; ++turn) round(turn % 3 == 0 ? 1ms : 100ms, 1);
  EXPECT_EQ(round(1ms), 64);
}

TEST_F(Window, TheSecondRoundTripOfAWriteOnALongPathIsNoQueue) {
  window = {};
  window.on_round_trip(now - 40ms, now);
  for (int writes = 0; writes < 10; ++writes) EXPECT_EQ(round(80ms), 64);
}

TEST_F(Window, ADelayThatAllServersHaveIsPutUpWithUpToAPoint) {
  window.set_common_delay(40ms);
  for (const Duration round_trip : {60ms, 40ms, 60ms}) EXPECT_EQ(round(round_trip), 64);
  window.set_common_delay(100ms);
  round(100ms);
  EXPECT_LT(round(100ms), 64);
}

TEST_F(Window, ARouteThatHasBecomeMuchLongerIsNotAQueueForEver) {
  round(200ms);
  const Instant changed = now;
  while (round(200ms) < 64) ASSERT_LT(now, changed + 120s);
  EXPECT_GT(now, changed + 30s);
}

}  // namespace
}  // namespace pagepool
