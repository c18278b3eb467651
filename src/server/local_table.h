#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "base/range_map.h"
#include "protocol/host_messages.h"
#include "protocol/peer_messages.h"

namespace pagepool {

/// Tells which hosts are retired, in space proportional to the number that are not.
struct HostRoster {
  HostId newest{};
  absl::btree_map<HostId, uint64_t> live;  ///< With their nonces.
  absl::btree_set<HostId> timed_out;       ///< As in View.

  [[nodiscard]] bool is_retired(HostId host) const { return host <= newest && !live.contains(host); }
  [[nodiscard]] Standing standing_of_retired(HostId host) const {
    return timed_out.contains(host) ? Standing::kTimedOut : Standing::kRetired;
  }
  /// Whether the client that drew `nonce` is the one that has this id.
  [[nodiscard]] bool is_live(HostId host, uint64_t nonce) const {
    const auto it = live.find(host);
    return it != live.end() && it->second == nonce;
  }
};

/// The part of the directory's table that one node has heard of.
struct LocalTable {
  RangeMap<Placement> runs;  ///< Only those with a copy on this node, or that list it as a witness.
  absl::btree_map<NodeId, Member> members;
  LifeId life{};
  NodeId newest{};
  Epoch horizon{};
  HostRoster roster;
  uint32_t closed_region = 0;  ///< As in View.
  bool closed_to_seal = false;
  absl::btree_set<uint32_t> sealed_regions;
  uint64_t pages_per_second = 0;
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

  /// Whether someone who names `epoch` for a page knows of a change that has yet to reach this node.
  [[nodiscard]] bool is_behind(const Placement* placement, Epoch epoch) const {
    return epoch > (placement != nullptr ? placement->epoch : horizon);
  }

  [[nodiscard]] bool is_evicted(NodeId node) const {
    const auto it = members.find(node);
    return it != members.end() ? it->second.evicted : node <= newest;
  }

  /// The member that has `node`'s copies, if there is one.
  [[nodiscard]] NodeId holder_of(NodeId node) const {
    const auto it = members.find(node);
    if (it == members.end()) return kNoNode;
    return it->second.evicted ? it->second.heir : node;
  }
};

}  // namespace pagepool
