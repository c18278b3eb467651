#pragma once

#include <algorithm>
#include <utility>

#include "base/time.h"

namespace pagepool {

/// Tells a thread that polls when to sleep instead, because another wants its core.
///
/// A sleeper gets its core back at once, but a poller has to queue for it. Only a rival that keeps coming
/// back is a reason to sleep: one that has gone, such as a hypervisor, would only make each wake-up slow.
class Shyness {
 public:
  /// But for the last, these are multiples of the time for which the thread has just been displaced.
  struct Rule {
    int calm;        ///< A rival is a new one if the thread had polled undisturbed for so long.
    int first_rest;  ///< From polling, when that rival comes back. It doubles each further time.
    int last_rest;
    Duration longest_rest;
  };

  /// A shard or an agent is meant to have a core, so a rival is likely to stay.
  static constexpr Rule kOfDaemon{.calm = 10, .first_rest = 100, .last_rest = 100, .longest_rest = 1s};
  /// A guest's rival is often its own agent or another guest, until Linux moves one of them. Long rests would
  /// then spread, because each sleeper keeps the agent busier. See journal/agent-speed.md.
  static constexpr Rule kOfGuest{.calm = 4, .first_rest = 1, .last_rest = 1000, .longest_rest = 4s};

  explicit Shyness(Rule rule) : rule_(rule), rest_(rule.first_rest) {}

  [[nodiscard]] bool lets_poll(Instant now) const { return now >= rests_until_; }

  /// The thread has offered its core to others, and has it back after `away`.
  void on_yield(Duration away, Instant now) {
    if (away <= kDisplaced) return void(undisturbed_ += away);
    if (std::exchange(undisturbed_, {}) >= rule_.calm * away) return void(rest_ = rule_.first_rest);
    rests_until_ = now + std::min(away * rest_, rule_.longest_rest);
    rest_ = std::min(2 * rest_, rule_.last_rest);
  }

 private:
  static constexpr Duration kDisplaced = 500us;

  Rule rule_;
  int rest_;
  Instant rests_until_{};
  Duration undisturbed_{};  ///< Spent polling since it was last displaced.
};

}  // namespace pagepool
