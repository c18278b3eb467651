#pragma once

#include "directory/term/views.h"

namespace pagepool::directory {

/// The snapshots that stand. Only this leader knows of them, so they all end with its term.
///
/// A shard that takes over pages must not claim to show a cut for which it has no pre-images. So each change
/// here is in every View from then on, and comes no later than the runs that change with it.
class SnapshotBook {
 public:
  static constexpr size_t kMostSnapshots = 64;

  struct Entry {
    std::vector<Region> regions;
    RangeSet unsaved;
    SnapshotOrder order;  ///< What the shards are told.
    Instant taken{};
    Instant used{};
    uint32_t parts = 0;
    absl::btree_set<uint32_t> parts_with_sums;
    absl::btree_map<ShardId, uint64_t> pre_images;  ///< Of each shard that has heard of the cut.
  };

  SnapshotBook(const Table& table, const Watch& watch, Views& views)
      : table_(table), watch_(watch), views_(views) {}

  [[nodiscard]] const std::map<uint64_t, Entry>& all() const { return all_; }
  [[nodiscard]] const Entry* find(uint64_t id) const;
  [[nodiscard]] std::string why_ended(uint64_t id) const;

  /// Has the shards hold back writes to `regions`.
  void close(uint64_t id, std::vector<Region> regions);
  /// This is the cut.
  void open(uint64_t id);
  /// The snapshot must stand.
  void use(const SnapshotCall& call);
  void end(uint64_t id, std::string cause);

  /// Must come before any of its runs change.
  void on_eviction(const ShardEntry& shard);
  void on_report(const ShardEntry& shard, const Report& report);
  /// Ends those that nobody uses, and lets the shards free what has been saved.
  void run();

 private:
  void make_way_for(const Region& region);
  [[nodiscard]] bool has_primaries_in(const ShardEntry& shard, const Entry& entry) const;
  void announce();

  const Table& table_;
  const Watch& watch_;
  Views& views_;
  std::map<uint64_t, Entry> all_;
  std::map<uint64_t, std::string> causes_;  ///< Of the latest that have ended.
  Instant next_run_{};
};

}  // namespace pagepool::directory
