#pragma once

#include <absl/container/btree_map.h>

#include <array>

#include "protocol/directory_messages.h"

namespace pagepool {

/// Estimates which extents and pages take the most accesses, for the directory's rebalancer.
class HeatSampler {
 public:
  void count(PageKey extent, PageKey key) {
    // A fixed stride could fall in step with a program's own.
    dice_ = dice_ * 6364136223846793005U + 1442695040888963407U;
    if ((dice_ >> 32U) % kOneIn == 0) sample(extent, key);
  }

  /// Puts a sample into `report` if one is due, and starts the next. `busy` is as in TimeAccount, and
  /// `carried` too is a total.
  void fill(Report& report, Duration busy, uint64_t carried, Instant now);

 private:
  static constexpr uint64_t kOneIn = 16;
  static constexpr unsigned kSlotBits = 10;

  void sample(PageKey extent, PageKey key);

  uint64_t dice_ = 0;
  Instant started_ = kNever;
  Duration busy_at_start_{};
  uint64_t carried_at_start_ = 0;
  absl::btree_map<PageKey, uint64_t> extents_;
  /// Each slot runs a majority vote among the pages that hash to it.
  std::array<Heat, 1U << kSlotBits> slots_{};
};

}  // namespace pagepool
