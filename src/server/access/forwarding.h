#pragma once

#include "base/time.h"
#include "protocol/placement.h"

namespace pagepool {

/// Where pages went when they left this shard. It is only a hint, kept for long enough to redirect busy
/// clients.
class Forwarding {
 public:
  void remember(Range range, const Location& location) { recent_.assign(range, location); }

  [[nodiscard]] const RangeMap<Location>::Entry* find(PageKey key) const {
    const auto* entry = recent_.find(key);
    return entry != nullptr ? entry : older_.find(key);
  }

  void age(Instant now) {
    if (now < turnover_) return;
    older_ = std::exchange(recent_, {});
    turnover_ = now + kGeneration;
  }

 private:
  static constexpr Duration kGeneration = 1min;

  RangeMap<Location> recent_;
  RangeMap<Location> older_;
  Instant turnover_{};
};

}  // namespace pagepool
