#include "client/burst.h"

#include <gtest/gtest.h>

namespace pagepool {
namespace {

class Bursts : public testing::Test {
 protected:
  /// How many of the calls leave their sending to the leader.
  int gathered_of(int calls, Duration gap, Duration length = 1us) {
    int gathered = 0;
    for (int call = 0; call < calls; ++call) {
      gathered += burst_.continues(now_ += gap) ? 1 : 0;
      burst_.on_returned(now_ += length);
    }
    return gathered;
  }

  Burst burst_;
  Instant now_{1h};
};

TEST_F(Bursts, AFewCallsTogetherOrManyApartAreSentAtOnce) {
  EXPECT_EQ(gathered_of(7, 1us), 0);
  EXPECT_EQ(gathered_of(100, 30us), 0);
  EXPECT_EQ(burst_.take_next_sending(), kNever);
}

TEST_F(Bursts, ATightLoopIsGatheredHoweverLongItsOwnSendingTookAndAPauseEndsIt) {
  EXPECT_EQ(gathered_of(100, 1us, 50us), 93);
  EXPECT_EQ(gathered_of(1, 30us), 0);
}

TEST_F(Bursts, TheLeaderWakesOnceMoreAfterTheLastCall) {
  ASSERT_GT(gathered_of(10, 1us), 0);
  EXPECT_LE(burst_.take_next_sending(), now_ + Burst::kLongestWait);
  EXPECT_EQ(burst_.take_next_sending(), kNever);
}

}  // namespace
}  // namespace pagepool
