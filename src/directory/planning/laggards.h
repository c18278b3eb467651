// Tells which servers a drain would wait for.
#pragma once

#include "directory/planning/drain_forecast.h"
#include "directory/planning/move_planner.h"

namespace pagepool::directory {

/// What each partner of a drained server has yet to send. A partner that is slow soon has more than the
/// others, so this also tells which will end last.
class Remainders {
 public:
  /// `partners` counts those that have finished too.
  Remainders(const Table& table, const ServerEntry& drained, size_t partners);

  [[nodiscard]] uint64_t of(const ServerEntry& partner) const;
  /// Whether `partner` has far more left than the others, and would end after the drained server even if that
  /// took `pages` of them.
  [[nodiscard]] bool lags(const ServerEntry& partner, uint64_t pages) const;

 private:
  absl::btree_map<ServerId, uint64_t> left_;
  uint64_t own_ = 0;  ///< What the drained server has taken over.
  double mean_ = 0;
};

/// Whether it has last said that it waits for its own server or its receiver, and so not for the drain's
/// rate.
[[nodiscard]] bool is_held_back(const Term& term, const ShardEntry& sender);

/// Tells when the last moves of a drain have become so slow that the drained server had better begin them
/// again.
class Crawl {
 public:
  /// `sent` counts all of the drain's pages. True once for each such spell.
  [[nodiscard]] bool observe(const Term& term, const ServerEntry& drained, const DrainForecast& forecast,
                             uint64_t sent, size_t partners);

 private:
  Instant since_ = kNever;
  uint64_t sent_ = 0;  ///< By then.
  double peak_ = 0;    ///< Pages a second.
};

}  // namespace pagepool::directory
