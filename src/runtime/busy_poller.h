#pragma once

#include <sched.h>

#include <algorithm>

#include "runtime/system.h"

namespace pagepool {

/// Decides between polling and sleeping. Waking a core costs the sender and the sleeper more than serving a
/// request does, so a thread polls while requests come often and nobody else wants its core.
class BusyPoller {
 public:
  explicit BusyPoller(Duration limit) : limit_(limit), usual_gap_(limit) {}

  /// Returns once `look(timeout)` has found something, or at `until`.
  template <typename Look>
  void wait(Instant until, Look look) {
    const Instant start = clock_now();
    if (until <= start) return void(look(Duration{}));
    Instant now = start;
    bool found = false;
    if (usual_gap_ < limit_ / 2 && now >= shy_until_) {
      for (const Instant end = std::min(until, start + limit_); now < end;) {
        found = look(Duration{});
        if (found) break;
        sched_yield();
        const Instant before = std::exchange(now, clock_now());
        // A sleeper gets its core back at once, but a poller has to queue for it.
        if (now - before > kDisplaced) shy_until_ = now + std::min<Duration>((now - before) * kShyness, 1s);
      }
    }
    if (!found && now < until) {
      found = look(until - now);
      now = clock_now();
    }
    if (found) usual_gap_ += (std::min(now - start, 2 * limit_) - usual_gap_) / 16;
  }

 private:
  static constexpr Duration kDisplaced = 500us;
  static constexpr int kShyness = 100;

  Duration limit_;
  Duration usual_gap_;
  Instant shy_until_{};
};

}  // namespace pagepool
