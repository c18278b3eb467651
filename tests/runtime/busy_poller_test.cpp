#include "runtime/busy_poller.h"

#include <gtest/gtest.h>

#include <thread>

namespace pagepool {
namespace {

/// Waits for an event that takes at least `gap`. Returns whether it looked for that without sleeping.
bool polls_for(BusyPoller& poller, Duration gap) {
  bool has_polled = false;
  poller.wait(kNever, [&](Duration timeout) {
    has_polled = timeout == 0s;
    if (!has_polled) std::this_thread::sleep_for(gap);
    return true;
  });
  return has_polled;
}

TEST(BusyPoller, SleepsWhileEventsAreSeldom) {
  BusyPoller poller(400us);
  for (int events = 0; events < 50; ++events) EXPECT_FALSE(polls_for(poller, 400us));
}

TEST(BusyPoller, PollsOnceEventsHaveComeOften) {
  BusyPoller poller(1h);
  EXPECT_FALSE(polls_for(poller, 0s));
  for (int events = 0; events < 50; ++events) polls_for(poller, 0s);
  EXPECT_TRUE(polls_for(poller, 0s));
}

}  // namespace
}  // namespace pagepool
