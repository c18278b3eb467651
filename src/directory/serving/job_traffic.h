#pragma once

#include <optional>

#include "directory/serving/wait_counts.h"
#include "pagepool/request.hpp"
#include "protocol/client_usage.h"

namespace pagepool::directory {

/// What one job's clients have reported in a span of time, and what follows from it.
struct JobTraffic {
  /// Two measures of how long an access takes. Deeper batches raise the first and lower the second.
  struct Speed {
    double latency_us = 0;
    double waited_us = 0;  ///< Of its client's time.
  };

  WaitCounts waits;
  ClientUsage usage;
  Instant since{};            ///< The span's start, or the job's first report if it was quiet until then.
  std::optional<Speed> best;  ///< The least of each in any earlier span, since it was last quiet.

  void add(const JobTraffic& later) {
    waits.add(later.waits);
    usage.add(later.usage);
  }

  /// Its work for the pool, in bytes. A write counts twice, for its two replicas. A client below level 6
  /// tells only the number of its accesses, which count as reads of pages.
  [[nodiscard]] double load() const {
    constexpr double kCostOfAccess = 1024;
    const auto cost = [](double accesses, double bytes) { return accesses * kCostOfAccess + bytes; };
    const double untold = std::max(static_cast<double>(waits.accesses()) - told(), 0.0);
    return cost(static_cast<double>(usage.reads), static_cast<double>(usage.read_bytes)) +
           2 * cost(static_cast<double>(usage.writes), static_cast<double>(usage.written_bytes)) +
           cost(untold, untold * kPageSize);
  }

  /// The share of its clients' time in which each had an access under way.
  [[nodiscard]] double waiting() const {
    if (usage.elapsed_us == 0) return 0;
    return std::min(static_cast<double>(usage.waited_us) / static_cast<double>(usage.elapsed_us), 1.0);
  }

  /// How many times as long as at its best an access takes. It goes by the measure that has risen less, so a
  /// change in the job's own batches does not count.
  [[nodiscard]] std::optional<double> slowdown() const {
    if (!best || !can_be_timed(1)) return std::nullopt;
    const Speed now = speed();
    return std::max(std::min(now.latency_us / best->latency_us, now.waited_us / best->waited_us), 1.0);
  }

  /// `best` for the next span.
  [[nodiscard]] std::optional<Speed> best_so_far() const {
    constexpr uint64_t kFewestForBest = 100;
    if (!can_be_timed(kFewestForBest)) return best;
    const Speed now = speed();
    const Speed earlier = best.value_or(now);
    return Speed{std::min(now.latency_us, earlier.latency_us), std::min(now.waited_us, earlier.waited_us)};
  }

 private:
  [[nodiscard]] double told() const { return static_cast<double>(usage.reads + usage.writes); }
  [[nodiscard]] bool can_be_timed(uint64_t fewest) const {
    return waits.accesses() >= fewest && usage.reads + usage.writes >= fewest && usage.waited_us > 0;
  }
  [[nodiscard]] Speed speed() const {
    return {waits.total_us() / static_cast<double>(waits.accesses()),
            static_cast<double>(usage.waited_us) / told()};
  }
};

}  // namespace pagepool::directory
