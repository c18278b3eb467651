#pragma once

#include <algorithm>

#include "base/time.h"

namespace pagepool {

/// The longest that a loop has lately taken between two looks at its sockets. Reading it changes nothing, so
/// any number of monitors may.
class LongestTurn {
 public:
  /// A turn is remembered for at least this long, and at most twice as long.
  static constexpr Duration kPeriod = 1min;

  void add(Instant began, Instant ended) {
    if (const int64_t period = period_of(ended); period != period_) {
      previous_ = period == period_ + 1 ? present_ : Duration{};
      present_ = {};
      period_ = period;
    }
    present_ = std::max(present_, ended - began);
  }

  /// As of the last add().
  [[nodiscard]] Duration value() const { return std::max(present_, previous_); }

 private:
  [[nodiscard]] static int64_t period_of(Instant time) { return time.time_since_epoch() / kPeriod; }

  int64_t period_ = 0;
  Duration present_{};
  Duration previous_{};
};

}  // namespace pagepool
