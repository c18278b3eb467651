#pragma once

#include <cstdint>
#include <nlohmann/json_fwd.hpp>
#include <vector>

#include "base/time.h"

namespace pagepool::bench {

/// Counts durations in log-linear buckets, 64 to each doubling. The mean and the maximum are exact.
class Histogram {
 public:
  void record(Duration span);
  void merge(const Histogram& other);

  [[nodiscard]] uint64_t count() const { return count_; }
  [[nodiscard]] Duration max() const { return max_; }
  /// The top of the bucket by which `share` of the durations have been counted, so at most 1.6% too high.
  [[nodiscard]] Duration quantile(double share) const;

  /// The count, mean, usual quantiles and maximum.
  [[nodiscard]] nlohmann::json summary() const;
  /// Pairs of a duration in microseconds and a count, for the buckets that are not empty.
  [[nodiscard]] nlohmann::json buckets() const;

 private:
  [[nodiscard]] Duration top_of(size_t bucket) const;

  std::vector<uint64_t> buckets_;
  uint64_t count_ = 0;
  double total_us_ = 0;
  Duration max_{};
};

}  // namespace pagepool::bench
