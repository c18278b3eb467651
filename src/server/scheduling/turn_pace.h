#pragma once

#include <algorithm>
#include <utility>

#include "base/time.h"

namespace pagepool {

/// How many parked accesses one turn may serve. A shard is silent during a turn, and its clock stands still,
/// so it goes by its latest rate. That is too low while it has time to spare, and rises within two turns.
class TurnPace {
 public:
  /// The number that fits in `span`. `served` counts all of the shard's accesses so far.
  [[nodiscard]] uint64_t begin_turn(uint64_t served, Instant now, Duration span) {
    const uint64_t count = served - served_;
    if (count == 0) began_ = now;
    if (count < kLeast) return most_;
    served_ = served;
    const Duration taken = std::max<Duration>(now - std::exchange(began_, now), 1us);
    return most_ = std::max<uint64_t>(kLeast, count * (span / 1us) / (taken / 1us));
  }

 private:
  static constexpr uint64_t kLeast = 128;

  uint64_t most_ = UINT64_MAX;
  uint64_t served_ = 0;
  Instant began_{};
};

}  // namespace pagepool
