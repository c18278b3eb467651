#pragma once

#include "directory/term/term.h"

namespace pagepool::directory {

/// Drops the `fallback` of a run that is to be written, and those that are only in the way.
class FallbackEnder {
 public:
  explicit FallbackEnder(Term& term) : term_(term) {}

  void on_request(const DropFallback& request);
  /// Does a bounded part of what there is to do.
  void run();

 private:
  /// Since when a shard whose server is back has been the fallback of so many pages.
  struct Standstill {
    uint64_t pages = 0;
    Instant since{};
    PageKey cursor = 0;  ///< In its runs.
  };

  void look_at(const ShardEntry& shard, Standstill& standstill);
  /// Whether rebalancing has had its time to give the server copies in the fallback's place.
  [[nodiscard]] bool is_overdue(const ShardEntry& shard, Standstill& standstill) const;
  void drop(Range range, const Placement& run);

  Term& term_;
  Trigger trigger_;
  size_t runs_left_ = 0;  ///< In this turn.
  ShardId next_shard_{};
  absl::btree_map<ShardId, Standstill> standstills_;
};

}  // namespace pagepool::directory
