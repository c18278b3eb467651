#include "server/scheduling/time_account.h"

#include <gtest/gtest.h>

namespace pagepool {
namespace {

class Account : public testing::Test {
 protected:
  /// For a second, the shard is idle for `gap` and then works on messages for `span`.
  void serve(Duration gap, Duration span) {
    for (const Instant end = now_ + 1s; now_ < end;) {
      account_.on_message(now_ += gap);
      account_.on_turn(kNever, now_ += span);
    }
  }

  TimeAccount account_;
  Instant now_{1h};
};

TEST_F(Account, AShardThatKeepsUpHasNextToNoWait) {
  serve(10us, 30us);
  EXPECT_LT(account_.wait(), 20us);
}

TEST_F(Account, OneThatIsAlwaysBehindHasHalfARoundUntilTheLoadGoes) {
  serve(100us, 2ms);
  EXPECT_NEAR(seconds(account_.wait()), 0.001, 0.0001);
  serve(10us, 30us);
  EXPECT_LT(account_.wait(), 20us);
}

TEST_F(Account, StallsShowInLateTurns) {
  for (int stall = 0; stall < 100; ++stall) {
    const Instant due = now_ + 12ms;
    account_.on_turn(due, now_ = due + 4ms);
  }
  EXPECT_NEAR(seconds(account_.wait()), 0.0005, 0.00005);
}

TEST_F(Account, IdleTimeIsNoWaitEvenIfAMessageAsksForATurnLongPast) {
  const Instant long_past = now_;
  for (int message = 0; message < 100; ++message) {
    account_.on_message(now_ += 5ms);
    account_.on_turn(long_past, now_ += 10us);
  }
  EXPECT_LT(account_.wait(), 1us);
}

TEST_F(Account, ALongPauseIsSoonForgotten) {
  serve(10us, 30us);
  account_.on_turn(now_, now_ + 1min);
  EXPECT_LT(account_.wait(), 500us);
}

}  // namespace
}  // namespace pagepool
