// What the directory's table says of pages, shards and clients. See docs/internals/protocol/table.md.
#pragma once

#include <algorithm>
#include <string>
#include <vector>

#include "protocol/codec/shapes.h"
#include "protocol/ids.h"

namespace pagepool {

enum class Condition : uint8_t {
  kServed,   ///< `primary` is whole and serves.
  kMerging,  ///< No member has a whole copy. `primary`, if any, rebuilds one from `sources` and serves
             ///< nothing.
  kLost,
};

/// For one run. A primary has no more unfinished writes than this.
inline constexpr size_t kMostAdoptedWrites = 16384;

/// Who may hold acknowledged writes, from the eviction that left one whole copy until there are two again.
/// A run can be rebuilt from `survivor` alone, or from `former` together with every partial backup. So a
/// partial backup keeps what it has for as long as it is listed here, even once another has taken its place.
struct Lineage {
  ShardId former{};                      ///< The evicted half of the last whole pair.
  ShardId survivor{};                    ///< The other half, which went on as primary.
  std::vector<ShardId> partial_backups;  ///< Each unfinished backup since, and each shard that resumed.
  bool solo = false;  ///< The survivor has had no backup, and may still be reading without a lease.
  /// The partial backups that are the survivor's own server, come back to a merge. Pages pass to them from
  /// the survivor's retained copy, so they count as part of that. They took no write.
  std::vector<ShardId> survivor_successors;
  /// A member under whose grants the survivor reads while it has no backup. It holds nothing.
  ShardId witness{};
  /// The ids of writes that `former` ordered and the survivor has, in order. The former's retained copy takes
  /// each, and the earlier ones to its page, as if it had finished them.
  std::vector<uint64_t> adopted_writes;

  [[nodiscard]] bool adopts(uint64_t write) const {
    return std::ranges::binary_search(adopted_writes, write);
  }
  /// The survivor has had no backup, and may not know that it has one again.
  [[nodiscard]] bool was_alone() const { return solo || witness != kNoShard; }
  [[nodiscard]] bool succeeds_survivor(ShardId shard) const {
    return std::ranges::find(survivor_successors, shard) != survivor_successors.end();
  }
  [[nodiscard]] bool is_partial_backup(ShardId shard) const {
    return std::ranges::find(partial_backups, shard) != partial_backups.end();
  }
  [[nodiscard]] bool was_whole(ShardId shard) const { return shard == former || shard == survivor; }
  [[nodiscard]] bool names(ShardId shard) const { return was_whole(shard) || is_partial_backup(shard); }
  bool operator==(const Lineage&) const = default;
};

/// Where a run stands. It follows from the roles, and is never stored. docs/internals/protocol/recovery.md.
enum class Phase : uint8_t {
  kWhole,    ///< `primary` and `backup` have every page, and nothing is under way.
  kMoving,   ///< So they have, and one of the two is being moved to `target` or `incoming`.
  kFilling,  ///< Only `primary` has every page. It serves, and sends them to `incoming`.
  kAlone,    ///< Only `primary` has every page, and it has nobody to send them to. It takes no write.
  kMerging,  ///< No member has every page, and none serves.
  kLost,
};

/// The table's entry for a run of pages. An epoch of zero means that the pages no longer exist.
struct Placement {
  PageKey extent = 0;  ///< First key of the extent that holds the run. Runs never span extents.
  Epoch epoch{};
  Epoch primary_since{};  ///< The epoch from which `primary` has been primary without a break.
  Condition condition = Condition::kServed;
  ShardId primary{};
  ShardId backup{};    ///< A whole copy, if there is a second one.
  ShardId incoming{};  ///< A backup that takes writes and is being filled. It was assigned at `epoch`.
  ShardId target{};    ///< The intent to move the primary there. It may be `backup`: see swaps().
  /// With `target`, the epoch that published slices take. When merging, the epoch that assigned `primary` its
  /// copy.
  Epoch since{};
  uint32_t slice = 0;  ///< With `target`, the most pages to freeze at a time.
  Lineage lineage;
  std::vector<ShardId> sources;  ///< When merging, the shards to pull from. Empty while one is away.
  codec::Unused fallback;

  [[nodiscard]] bool exists() const { return epoch != Epoch{}; }
  /// Of pages that exist.
  [[nodiscard]] Phase phase() const {
    if (condition == Condition::kLost) return Phase::kLost;
    if (condition == Condition::kMerging) return Phase::kMerging;
    if (backup == kNoShard) return incoming == kNoShard ? Phase::kAlone : Phase::kFilling;
    return target == kNoShard && incoming == kNoShard ? Phase::kWhole : Phase::kMoving;
  }
  [[nodiscard]] bool has_two_copies() const { return phase() == Phase::kWhole || phase() == Phase::kMoving; }
  [[nodiscard]] bool has_one_copy() const { return phase() == Phase::kFilling || phase() == Phase::kAlone; }
  /// It is merging, and cannot begin until a shard is back, is declared dead or has stopped reading.
  [[nodiscard]] bool awaits_sources() const { return phase() == Phase::kMerging && sources.empty(); }
  /// The intent is for the primary and the backup to change places, so no page needs to be copied.
  [[nodiscard]] bool swaps() const { return target != kNoShard && target == backup; }
  /// With `target`, the backup of the slices that are published.
  [[nodiscard]] ShardId backup_of_target() const { return swaps() ? primary : backup; }
  [[nodiscard]] bool replicates_to(ShardId shard) const { return shard == backup || shard == incoming; }
  [[nodiscard]] bool has_copy_on(ShardId shard) const {
    return shard == primary || shard == target || replicates_to(shard);
  }
  bool operator==(const Placement&) const = default;
};

struct Run {
  Range range;
  Placement placement;
};

/// The part of a Placement that a client needs.
struct Location {
  Epoch epoch{};
  ShardId primary{};
  ShardId backup{};  ///< Whom to ask when the primary does not answer.
  Condition condition = Condition::kServed;

  bool operator==(const Location&) const = default;
};

[[nodiscard]] inline Location location_of(const Placement& placement) {
  const ShardId second = placement.backup != kNoShard ? placement.backup : placement.incoming;
  return {placement.epoch, placement.primary, second, placement.condition};
}

/// What servers and clients know of a shard.
struct Member {
  ShardId id{};
  Address address;
  bool evicted = false;
  ShardId successor{};  ///< Once evicted, the shard that the same shard rejoined as, which keeps this one's
                        ///< copies.
  /// Join::process. A restored etcd hands out `id` again, but not this. The table has it in the ShardRecord.
  uint64_t process = 0;
  /// Evicted, and may soon be back: it may only have paused, or its pages have outlived its process.
  bool stalled = false;
  bool dead = false;     ///< Evicted, and its copies are gone for good. The table has it in the ShardRecord.
  bool awaited = false;  ///< Evicted for a planned restart, which has yet to end or fail.
};

}  // namespace pagepool
