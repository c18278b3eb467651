#pragma once

#include <absl/container/flat_hash_map.h>

#include "directory/term/term.h"

namespace pagepool::directory {

/// The accesses a second that shards report, smoothed over a few seconds.
class Loads {
 public:
  /// How long it takes until a change of load shows almost fully.
  static constexpr Duration kLag = 5s;

  using Rates = absl::btree_map<PageKey, double>;

  struct OfShard {
    uint64_t counted = 0;
    Instant counted_at{};
    double rate = 0;
    double busy = 0;     ///< The share of its time for which its thread has work.
    double carried = 0;  ///< Bytes a second.
    Rates extents;
    Rates hot_pages;
  };

  explicit Loads(const Term& term) : term_(term) {}

  /// `accesses` is as in Report.
  void on_count(ShardId shard, uint64_t accesses);
  void on_report(ShardId shard, const Report& report);
  /// Forgets evicted shards.
  void run();

  [[nodiscard]] const OfShard& of(ShardId shard) const;
  [[nodiscard]] double rate(const ServerEntry& server, double OfShard::*measure = &OfShard::rate) const;

 private:
  const Term& term_;
  absl::flat_hash_map<ShardId, OfShard> shards_;
  uint64_t shard_changes_ = 0;
};

}  // namespace pagepool::directory
