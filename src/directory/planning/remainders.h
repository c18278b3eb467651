#pragma once

#include "directory/planning/move_planner.h"

namespace pagepool::directory {

/// What each partner of a drained server has yet to send. A partner that is slow soon has more than the
/// others, so this also tells which will end last.
class Remainders {
 public:
  /// `partners` counts those that have finished too.
  Remainders(const Table& table, const ServerEntry& drained, size_t partners);

  [[nodiscard]] uint64_t of(const ServerEntry& partner) const;
  /// Whether `partner` has over `times` the mean left, and would end after the drained server even if that
  /// took `pages` of them.
  [[nodiscard]] bool lags(const ServerEntry& partner, double times, uint64_t pages) const;

 private:
  absl::btree_map<ServerId, uint64_t> left_;
  uint64_t own_ = 0;  ///< What the drained server has taken over.
  double mean_ = 0;
};

}  // namespace pagepool::directory
