// What the directory's table says of pages, nodes and hosts. docs/protocol.md gives the transitions.
#pragma once

#include <algorithm>
#include <string>
#include <vector>

#include "protocol/ids.h"

namespace pagepool {

enum class Condition : uint8_t {
  kServed,   ///< `primary` is whole and serves.
  kMerging,  ///< No member has a whole copy. `primary`, if any, rebuilds one from `sources` and serves
             ///< nothing.
  kLost,
};

/// Who may hold acknowledged writes, from the eviction that left one whole copy until there are two again.
/// A run can be rebuilt from `keeper` alone, or from `elder` together with every witness. So a witness keeps
/// what it has for as long as it is listed here, even once another has taken its place.
struct Lineage {
  NodeId elder{};                 ///< The evicted half of the last whole pair.
  NodeId keeper{};                ///< The other half, which went on as primary.
  std::vector<NodeId> witnesses;  ///< Each unfinished backup that the keeper has had since.
  bool solo = false;              ///< The keeper had no backup for a time, and so read without a lease.

  [[nodiscard]] bool is_witness(NodeId node) const {
    return std::ranges::find(witnesses, node) != witnesses.end();
  }
  [[nodiscard]] bool names(NodeId node) const { return node == elder || node == keeper || is_witness(node); }
  bool operator==(const Lineage&) const = default;
};

/// The table's entry for a run of pages. An epoch of zero means that the pages no longer exist.
struct Placement {
  PageKey extent = 0;  ///< First key of the extent that holds the run. Runs never span extents.
  Epoch epoch{};
  Epoch tenure{};  ///< The epoch from which `primary` has been primary without a break.
  Condition condition = Condition::kServed;
  NodeId primary{};
  NodeId backup{};    ///< A whole copy, if there is a second one.
  NodeId incoming{};  ///< A backup that takes writes and is being filled. It was assigned at `epoch`.
  NodeId target{};    ///< The intent to move the primary there. It may be `backup`: see swaps().
  /// With `target`, the epoch that published slices take. When merging, the epoch that assigned `primary` its
  /// copy.
  Epoch since{};
  uint32_t slice = 0;  ///< With `target`, the most pages to freeze at a time.
  Lineage lineage;
  std::vector<NodeId> sources;  ///< When merging, the nodes to pull from. Empty while one is away.

  [[nodiscard]] bool exists() const { return epoch != Epoch{}; }
  /// The intent is for the primary and the backup to change places, so no page needs to be copied.
  [[nodiscard]] bool swaps() const { return target != kNoNode && target == backup; }
  /// With `target`, the backup of the slices that are published.
  [[nodiscard]] NodeId backup_of_target() const { return swaps() ? primary : backup; }
  [[nodiscard]] bool replicates_to(NodeId node) const { return node == backup || node == incoming; }
  [[nodiscard]] bool has_copy_on(NodeId node) const {
    return node == primary || node == target || replicates_to(node);
  }
  bool operator==(const Placement&) const = default;
};

struct Run {
  Range range;
  Placement placement;
};

/// The part of a Placement that a host needs.
struct Location {
  Epoch epoch{};
  NodeId primary{};
  NodeId backup{};  ///< Whom to ask when the primary does not answer.
  Condition condition = Condition::kServed;

  bool operator==(const Location&) const = default;
};

[[nodiscard]] inline Location location_of(const Placement& placement) {
  const NodeId second = placement.backup != kNoNode ? placement.backup : placement.incoming;
  return {placement.epoch, placement.primary, second, placement.condition};
}

/// What servers and hosts know of a node.
struct Member {
  NodeId id{};
  Address address;
  bool evicted = false;
  NodeId heir{};  ///< Once evicted, the node that the same shard rejoined as, which keeps this one's copies.
  /// Join::process. A restored etcd hands out `id` again, but not this. The table has it in the NodeRecord.
  uint64_t process = 0;
  /// Evicted for its silence while its links stood, so it may only have paused and may soon be back.
  bool stalled = false;
};

}  // namespace pagepool
