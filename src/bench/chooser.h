#pragma once

#include <cstdint>
#include <random>

#include "base/time.h"
#include "bench/options.h"
#include "pagepool/request.hpp"

namespace pagepool::bench {

/// Draws one thread's accesses. The same seed and stream give the same draws.
class Chooser {
 public:
  /// `options.pages` must be above zero.
  Chooser(const LoadOptions& options, uint32_t stream);

  /// The index of a page, for an access `elapsed` into the run.
  [[nodiscard]] uint64_t page(Duration elapsed);
  [[nodiscard]] Operation operation();
  /// The time to the next arrival of a Poisson process.
  [[nodiscard]] Duration gap(double rate);
  [[nodiscard]] uint64_t below(uint64_t end) {
    return std::uniform_int_distribution<uint64_t>(0, end - 1)(random_);
  }

  [[nodiscard]] double fraction() { return static_cast<double>(random_() >> 11U) * 0x1p-53; }

 private:
  uint64_t zipf_rank();
  [[nodiscard]] double area_to(double rank) const;
  [[nodiscard]] double rank_at(double area) const;

  LoadOptions options_;
  std::mt19937_64 random_;
  uint64_t step_;  ///< Coprime to the number of pages, so that its multiples scatter ranks one to one.
  double least_area_;
  double most_area_;
};

}  // namespace pagepool::bench
