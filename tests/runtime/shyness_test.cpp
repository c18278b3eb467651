#include "runtime/shyness.h"

#include <gtest/gtest.h>

namespace pagepool {
namespace {

/// A thread that polls whenever it may.
struct Poller {
  explicit Poller(Shyness::Rule rule) : shyness(rule) {}

  /// Each yield takes `away`. Returns the share of the time for which it has rested.
  double run(Duration span, Duration away) {
    Duration rested{};
    for (const Instant end = now + span; now < end;) {
      if (shyness.lets_poll(now)) {
        now += away;
        shyness.on_yield(away, now);
      } else {
        now += 100us;
        rested += 100us;
      }
    }
    return rested / std::chrono::duration<double>(span);
  }
  double run_alone(Duration span) { return run(span, 20us); }
  double run_beside_a_rival(Duration span) { return run(span, 3ms); }

  Shyness shyness;
  Instant now = Instant{} + 1h;
};

TEST(Shyness, ARivalThatComesOnceCostsNoRest) {
  for (const Shyness::Rule rule : {Shyness::kOfDaemon, Shyness::kOfGuest}) {
    Poller poller(rule);
    for (int round = 0; round < 10; ++round) {
      EXPECT_EQ(poller.run_alone(100ms), 0);
      EXPECT_EQ(poller.run_beside_a_rival(3ms), 0);
    }
  }
}

TEST(Shyness, ARivalThatStaysIsLeftTheCore) {
  EXPECT_GT(Poller(Shyness::kOfDaemon).run_beside_a_rival(10s), 0.98);
  Poller guest(Shyness::kOfGuest);
  EXPECT_GT(guest.run_beside_a_rival(1s), 0.96);
  EXPECT_GT(guest.run_beside_a_rival(10s), 0.998);
}

TEST(Shyness, AGuestSoonPollsAgainAfterAPassingRivalHoweverManyCameBefore) {
  Poller guest(Shyness::kOfGuest);
  for (int round = 0; round < 10; ++round) {
    guest.run_alone(100ms);
    guest.run_beside_a_rival(30ms);
    guest.run_alone(30ms);
    EXPECT_EQ(guest.run_alone(10ms), 0) << round;
  }
}

}  // namespace
}  // namespace pagepool
