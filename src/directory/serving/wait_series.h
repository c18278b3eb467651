#pragma once

#include <algorithm>
#include <array>
#include <cmath>
#include <deque>
#include <numeric>
#include <span>

#include "base/time.h"

namespace pagepool::directory {

/// The waits that hosts report in Presence, added up for each of the last few minutes' seconds.
class WaitSeries {
 public:
  static constexpr size_t kBuckets = 128;

  struct Second {
    Instant start{};
    std::array<uint64_t, kBuckets> counts{};

    [[nodiscard]] uint64_t accesses() const { return std::reduce(counts.begin(), counts.end()); }
    /// The upper end of the bucket that holds it.
    [[nodiscard]] uint64_t p99_us() const {
      size_t buckets = kBuckets;
      for (uint64_t slower = accesses() / 100; buckets > 1 && counts[buckets - 1] <= slower; --buckets) {
        slower -= counts[buckets - 1];
      }
      return std::llround(std::exp2(static_cast<double>(buckets) / 4));
    }
  };

  void add(std::span<const uint32_t> waits, Instant now) {
    while (!seconds_.empty() && now - seconds_.front().start > kKept) seconds_.pop_front();
    if (std::ranges::all_of(waits, [](uint32_t count) { return count == 0; })) return;
    if (seconds_.empty() || now - seconds_.back().start >= 1s)
      seconds_.push_back({std::chrono::floor<std::chrono::seconds>(now)});
    for (size_t bucket = 0; bucket < waits.size(); ++bucket) {
      seconds_.back().counts[std::min(bucket, kBuckets - 1)] += waits[bucket];
    }
  }

  [[nodiscard]] const std::deque<Second>& seconds() const { return seconds_; }

 private:
  static constexpr Duration kKept = 5min;

  std::deque<Second> seconds_;
};

}  // namespace pagepool::directory
