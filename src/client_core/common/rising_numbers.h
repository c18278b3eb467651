#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <utility>

#include "base/time.h"

namespace pagepool {

/// The numbers by which the pool knows a write or a call that is sent again. A process that is put back to a
/// snapshot would count through those that it has used, so they keep up with the wall clock's nanoseconds.
/// Even if that clock has missed the gap, it is most unlikely to be read at the same nanosecond twice.
class RisingNumbers {
 public:
  using WallClock = std::function<Duration()>;

  /// With no clock they go from 1 by ones.
  explicit RisingNumbers(WallClock clock) : clock_(std::move(clock)), read_(clock_ ? clock_() : Duration{}) {}

  void catch_up() {
    if (!clock_) return;
    const Duration before = std::exchange(read_, clock_());
    passed_ += std::max(read_ - before, Duration{});
    next_ = std::max<uint64_t>(next_, passed_ / 1ns);
  }
  [[nodiscard]] uint64_t take() { return next_++; }
  /// No later one is lower.
  [[nodiscard]] uint64_t next() const { return next_; }

 private:
  WallClock clock_;
  Duration read_;
  Duration passed_{};  ///< Without the clock's steps backwards.
  uint64_t next_ = 1;
};

}  // namespace pagepool
