#pragma once

#include <deque>
#include <span>

#include "directory/balancing/round.h"

namespace pagepool::directory {

/// Moves hot pages and extents off a server or a shard that has had much more than its share of the load for
/// a while. It plans a few moves from one measurement, and then measures afresh.
class HotSpots {
 public:
  explicit HotSpots(Round& round) : round_(round) {}

  /// Starts what it can. True while any of its plan is left.
  [[nodiscard]] bool run();
  /// The next run does not wait for an overload to last.
  void hurry() { hurried_ = true; }
  void forget();

 private:
  struct Spot {
    Range range;
    ShardId from{};
    double rate = 0;
    ServerId to{};
  };
  using Estimates = absl::btree_map<ShardId, double>;
  /// All of a server's, or one.
  using Shards = std::span<const ShardEntry* const>;

  void plan();
  /// Their load, over their fair load.
  [[nodiscard]] double strain(Shards shards, Estimates& estimates) const;
  void relieve(Shards shards, double to_strain, Estimates& estimates);
  [[nodiscard]] std::vector<Spot> find_spots(Shards shards) const;
  [[nodiscard]] std::optional<Replica> replica_of(const Spot& spot) const;
  [[nodiscard]] const ShardEntry* find_taker(const Spot& spot, Estimates& estimates) const;
  /// Returns the pages that must wait for a later turn.
  [[nodiscard]] Range start(const Spot& spot);

  Round& round_;
  absl::btree_map<ServerId, Instant> overloaded_since_;
  std::deque<Spot> plan_;
  bool hurried_ = false;
};

/// Whether the page at `key` is a noticeable part of the load on `shard`'s server.
[[nodiscard]] bool is_hot(const Round& round, const ShardEntry& shard, PageKey key);

}  // namespace pagepool::directory
