#pragma once

#include <algorithm>
#include <utility>

#include "base/time.h"

namespace pagepool::directory {

/// The longest silence lately that turned out to be no failure. On a busy machine or a noisy network, short
/// ones give warning of longer ones.
class Slowness {
 public:
  /// A silence is remembered for half of `memory` at least.
  explicit Slowness(Duration memory) : memory_(memory) {}

  void add(Instant now, Duration silence) {
    if (now >= turnover_) {
      longest_before_ = std::exchange(longest_, {});
      turnover_ = now + memory_ / 2;
    }
    longest_ = std::max(longest_, silence);
  }
  [[nodiscard]] Duration get() const { return std::max(longest_, longest_before_); }

 private:
  Duration memory_;
  Duration longest_{};
  Duration longest_before_{};
  Instant turnover_{};
};

}  // namespace pagepool::directory
