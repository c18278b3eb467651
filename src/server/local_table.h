#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "base/range_map.h"
#include "protocol/client_messages.h"
#include "protocol/directory_messages.h"
#include "protocol/member_digest.h"
#include "protocol/peer_messages.h"
#include "server/client_roster.h"
#include "server/local_runs.h"
#include "server/region_owners.h"

namespace pagepool {

/// The part of the directory's table that one shard has heard of.
struct LocalTable {
  LocalRuns runs;  ///< Only those with a copy on this shard, or that list it as a partial backup.
  absl::btree_map<ShardId, Member> members;
  MemberDigest member_digest;
  uint64_t applied = 0;  ///< It has every change that concerns this shard, up to this index.
  LifeId life{};
  uint32_t format_level = 0;  ///< As in View.
  ShardId newest{};
  Epoch horizon{};
  ClientRoster roster;
  RegionOwners owners;
  uint32_t closed_region = 0;  ///< As in View.
  bool closed_to_seal = false;
  absl::btree_set<uint32_t> sealed_regions;
  absl::btree_map<uint32_t, uint64_t> grown_regions;  ///< The most pages that each may have.
  uint64_t pages_per_second = 0;
  std::vector<Pace> paces;
  std::vector<ShardId> rated;                         ///< As in View.
  bool revokes_ahead = false;                         ///< As in View.
  Priority elective_priority = Priority::kRebalance;  ///< Of the moves and backup moves that it sends.

  [[nodiscard]] const Placement* placement_of(PageKey key) const {
    const auto* run = runs.find(key);
    return run != nullptr ? &run->value : nullptr;
  }

  [[nodiscard]] bool is_closed_to(PageKey key, bool writes) const {
    return region_of(key) == closed_region && (writes || !closed_to_seal);
  }

  /// Whether all of `range` has a copy here and a placement that passes `test`.
  template <typename Test>
  [[nodiscard]] bool all_of(Range range, Test test) const {
    uint64_t passed = 0;
    runs.for_each(
        range, [&](Range part, const Placement& placement) { passed += test(placement) ? part.size() : 0; });
    return !range.empty() && passed == range.size();
  }

  /// Whether someone who names `epoch` for a page knows of a change that has yet to reach this shard.
  [[nodiscard]] bool is_behind(const Placement* placement, Epoch epoch) const {
    return epoch > (placement != nullptr ? placement->epoch : horizon);
  }

  [[nodiscard]] bool is_evicted(ShardId shard) const {
    const auto it = members.find(shard);
    return it != members.end() ? it->second.evicted : shard <= newest;
  }

  [[nodiscard]] bool is_dead(ShardId shard) const {
    const auto it = members.find(shard);
    return it == members.end() || it->second.dead;
  }

  /// The member that has `shard`'s copies, if there is one.
  [[nodiscard]] ShardId holder_of(ShardId shard) const {
    const auto it = members.find(shard);
    if (it == members.end()) return kNoShard;
    return it->second.evicted ? it->second.successor : shard;
  }
};

}  // namespace pagepool
