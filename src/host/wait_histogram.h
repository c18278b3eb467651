#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <vector>

#include "base/time.h"

namespace pagepool {

/// Counts how long accesses took, in the buckets of Presence::waits.
class WaitHistogram {
 public:
  void record(Duration wait) {
    // In 256ths of a microsecond, so the bounds below are 256 times the fourth roots of 2, 4 and 8.
    const auto ticks = static_cast<uint64_t>(std::clamp<Duration>(wait, 1us, 60s).count()) * 256 / 1000;
    const auto octave = static_cast<size_t>(std::bit_width(ticks)) - 9;
    const uint64_t mantissa = ticks >> octave;
    size_t bucket = octave * 4;
    for (const uint64_t bound : {304U, 362U, 431U}) bucket += mantissa >= bound ? 1 : 0;
    ++counts_[bucket];
  }

  /// The counts since the last call, without trailing zeros.
  [[nodiscard]] std::vector<uint32_t> take() {
    std::vector<uint32_t> counts(counts_.begin(), counts_.end());
    while (!counts.empty() && counts.back() == 0) counts.pop_back();
    counts_ = {};
    return counts;
  }

 private:
  std::array<uint32_t, 104> counts_{};
};

}  // namespace pagepool
