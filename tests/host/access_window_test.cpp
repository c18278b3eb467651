#include "host/access_window.h"

#include <gtest/gtest.h>

#include <deque>
#include <vector>

namespace pagepool {
namespace {

constexpr Duration kTimeout = 100ms;

/// A window just after an outage, in which its one attempt timed out.
AccessWindow after_an_outage(Instant now) {
  AccessWindow window;
  window.on_sent();
  window.on_given_up(true, now - kTimeout, now);
  return window;
}

TEST(AccessWindow, OpensAgainAfterAnOutageOnASlowPath) {
  constexpr Duration kRoundTrip = 10ms;
  constexpr int kWanted = 50;
  Instant now{1h};
  AccessWindow window = after_an_outage(now);
  int sent = 0;
  for (const Instant end = now + 1s; now < end; now += kRoundTrip) {
    for (sent = 0; sent < kWanted && !window.is_full(); ++sent) window.on_sent();
    for (int answer = 0; answer < sent; ++answer) window.on_answered(now, kTimeout, now + kRoundTrip);
  }
  EXPECT_EQ(sent, kWanted);
}

TEST(AccessWindow, KeepsTheQueueOfANodeThatManyHostsOverloadShortOfTheDeadline) {
  constexpr Duration kWork = 10us;
  Instant now{1h};
  std::vector<AccessWindow> windows(400, after_an_outage(now));
  std::deque<std::pair<AccessWindow*, Instant>> queue;
  const auto fill = [&](AccessWindow& window) {
    for (int sent = 0; sent < 1000 && !window.is_full(); ++sent) {
      window.on_sent();
      queue.emplace_back(&window, now);
    }
  };
  for (AccessWindow& window : windows) fill(window);

  Duration longest{};
  for (const Instant end = now + 3s; now < end; queue.pop_front()) {
    const auto [window, sent] = queue.front();
    now += kWork;
    longest = std::max(longest, now - sent);
    window->on_answered(sent, kTimeout, now);
    fill(*window);
  }
  EXPECT_LT(longest, kTimeout / 2);
}

}  // namespace
}  // namespace pagepool
