#pragma once

#include <algorithm>
#include <utility>

#include "base/time.h"

namespace pagepool {

/// Notices when a program that does not poll calls submit() in a tight loop. A packet for each call would
/// cost several times what the rest of it does, so the sending is then left to the thread that leads.
class Burst {
 public:
  static constexpr Duration kLongestWait = 100us;
  /// A call with this many fills its own packets.
  static constexpr size_t kAmpleRequests = 32;

  /// Whether a call that begins at `now` is part of one.
  [[nodiscard]] bool continues(Instant now) {
    calls_ = now < returned_at_ + kLongestGap ? std::min(calls_ + 1, kLeastCalls) : 1;
    if (calls_ < kLeastCalls) return false;
    next_sending_ = now + kLongestWait;
    return true;
  }
  void on_returned(Instant now) { returned_at_ = now; }

  /// When a leader that has just sent everything should wake, so that no call need rouse it. That is never,
  /// unless a burst has gone on since it last asked.
  [[nodiscard]] Instant take_next_sending() { return std::exchange(next_sending_, kNever); }

 private:
  static constexpr Duration kLongestGap = 20us;
  /// Fewer are sent sooner than another thread could wake.
  static constexpr int kLeastCalls = 8;

  Instant returned_at_{};
  Instant next_sending_ = kNever;
  int calls_ = 0;
};

}  // namespace pagepool
