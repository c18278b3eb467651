#pragma once

#include "base/time.h"
#include "protocol/placement.h"

namespace pagepool {

/// Where pages went when they left this shard. It is only a hint, kept until clients have had a minute to
/// hear it from the directory.
class Forwarding {
 public:
  void remember(Range range, const Location& location) { recent_.assign(range, location); }

  [[nodiscard]] const RangeMap<Location>::Entry* find(PageKey key) const {
    const auto* entry = recent_.find(key);
    return entry != nullptr ? entry : older_.find(key);
  }

  void age(Instant now, bool has_directory) {
    if (!has_directory) turnover_ = now + kGeneration;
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
