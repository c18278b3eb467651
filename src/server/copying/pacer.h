#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.h"

namespace pagepool {

/// Holds one move or fill to the operator's rate.
struct Pacer {
  /// When the pages charged so far are paid for. It starts as the time at which the work began.
  Instant paid_at{};

  /// A rate of zero is no limit.
  void charge(uint64_t pages, uint64_t pages_per_second, Instant now) {
    constexpr Duration kMostCredit = 20ms;
    if (pages_per_second == 0) return;
    paid_at = std::max(paid_at, now - kMostCredit) +
              Duration(static_cast<int64_t>(pages * std::nano::den / pages_per_second));
  }
};

}  // namespace pagepool
