#include "host/access_window.h"

#include <gtest/gtest.h>

#include <deque>
#include <optional>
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
    for (sent = 0; sent < kWanted && !window.is_full(now); ++sent) window.on_sent();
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
    for (int sent = 0; sent < 1000 && !window.is_full(now); ++sent) {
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

/// The share of its time that a node spends on attempts which it answers in time, if hosts never stop asking.
double useful_share(size_t hosts, Duration work) {
  struct Caller {
    AccessWindow window;
    std::optional<Instant> sent;
  };
  Instant now{1h};
  const Instant settled = now + 10s;
  const Instant end = settled + 10s;
  std::vector<Caller> callers(hosts, {after_an_outage(now), {}});
  std::deque<std::pair<Caller*, Instant>> queue;
  Duration useful{};
  for (; now < end; now += 1ms) {
    for (Duration spent{}; spent < 1ms && !queue.empty(); spent += work, queue.pop_front()) {
      const auto [caller, sent] = queue.front();
      caller->window.on_heard(now);
      if (caller->sent != sent) continue;
      caller->window.on_answered(sent, kTimeout, now);
      caller->sent.reset();
      if (now >= settled) useful += work;
    }
    for (Caller& caller : callers) {
      if (caller.sent && now - *caller.sent >= kTimeout)
        caller.window.on_given_up(true, *std::exchange(caller.sent, {}), now);
      if (caller.sent || caller.window.is_full(now)) continue;
      caller.window.on_sent();
      caller.sent = now;
      queue.emplace_back(&caller, now);
    }
  }
  return static_cast<double>(useful.count()) / static_cast<double>((end - settled).count());
}

TEST(AccessWindow, KeepsANodeUsefulWhenOneAttemptFromEachHostIsTooMuch) {
  EXPECT_GT(useful_share(800, 2 * kTimeout / 800), 0.9);
  EXPECT_GT(useful_share(800, 4 * kTimeout / 800), 0.5);
}

TEST(AccessWindow, DoesNotRestWhileOthersKeepAQueueThatItsCallsGetThrough) {
  Instant now{1h};
  AccessWindow window = after_an_outage(now);
  for (int answers = 0; answers < 100; ++answers) {
    ASSERT_FALSE(window.is_full(now));
    window.on_sent();
    const Instant sent = std::exchange(now, now + (answers == 0 ? 1ms : kTimeout * 2 / 3));
    window.on_heard(now);
    window.on_answered(sent, kTimeout, now);
  }
}

TEST(AccessWindow, DoesNotRestWhileANodeIsSilent) {
  Instant now{1h};
  AccessWindow window;
  for (int timeouts = 0; timeouts < 20; ++timeouts) {
    ASSERT_FALSE(window.is_full(now));
    window.on_sent();
    now += kTimeout;
    window.on_given_up(true, now - kTimeout, now);
  }
}

TEST(AccessWindow, EndsItsRestWhenAnEvictionExplainsTheTimeouts) {
  Instant now{1h};
  AccessWindow window = after_an_outage(now);
  window.on_sent();
  window.on_heard(now);
  now += kTimeout;
  window.on_given_up(true, now - kTimeout, now);
  ASSERT_TRUE(window.is_full(now + kTimeout));
  window.reopen(now);
  window.on_sent();
  EXPECT_FALSE(window.is_full(now));
}

}  // namespace
}  // namespace pagepool
