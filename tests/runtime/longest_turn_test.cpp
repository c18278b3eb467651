#include "runtime/longest_turn.h"

#include <gtest/gtest.h>

#include <thread>

#include "runtime/loop.h"

namespace pagepool {
namespace {

TEST(LongestTurn, OneIsRememberedForBetweenOneAndTwoPeriods) {
  LongestTurn longest;
  const Instant late_in_period{1h + LongestTurn::kPeriod - 1s};
  const auto after = [&](Duration time) {
    longest.add(late_in_period + time, late_in_period + time + 1us);
    return longest.value();
  };
  longest.add(late_in_period - 30ms, late_in_period);
  EXPECT_EQ(after(0s), 30ms);
  EXPECT_EQ(after(LongestTurn::kPeriod), 30ms);
  EXPECT_EQ(after(2 * LongestTurn::kPeriod), 1us);
}

TEST(LongestTurn, ALoopCountsTheWorkThatIsPostedToIt) {
  Loop loop;
  loop.post([&] {
    std::this_thread::sleep_for(20ms);
    loop.stop();
  });
  loop.run();
  EXPECT_GE(loop.longest_turn(), 20ms);
}

}  // namespace
}  // namespace pagepool
