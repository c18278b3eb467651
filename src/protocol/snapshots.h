// A snapshot shows some regions as they were at one moment, its cut. All of this is of level 6. See
// docs/internals/protocol/snapshots.md.
#pragma once

#include <vector>

#include "base/time.h"
#include "protocol/ids.h"

namespace pagepool {

/// A shard holds writes back for no longer than this. It then spoils the snapshot instead.
inline constexpr Duration kLongestCut = 40ms;
/// A snapshot ends once no call has named it for this long.
inline constexpr Duration kLongestIdleSnapshot = 60s;
inline constexpr size_t kMostRegionsInSnapshot = 64;

/// Why a shard has given up its part of a snapshot.
enum class Spoil : uint8_t {
  kNone,
  kLateCut,
  kNoRoom,
  kDamage,
  kByMove,  ///< It was sent pages by a shard that had given up.
};

struct SnapshotOrder {
  uint64_t id = 0;          ///< The table's index when its regions were closed.
  bool is_closed = false;   ///< The cut has yet to come, and writes to `kept` wait for it.
  std::vector<Range> kept;  ///< The keys that are not saved yet. They only shrink.
};

/// In a View.
struct SnapshotNews {
  bool has_changed = false;        ///< Always so in a complete View, once there has been a snapshot.
  std::vector<SnapshotOrder> all;  ///< If so. Any other has ended.
};

/// In a Report, for each snapshot that the shard knows of.
struct SnapshotState {
  uint64_t id = 0;
  bool is_open = false;  ///< It has heard of the cut.
  Spoil spoil{};
  uint64_t pre_images = 0;  ///< As of up to a second ago.
};

/// In a RegionCall.
struct SnapshotCall {
  std::vector<Region> regions;  ///< To take one.
  uint64_t id = 0;
  /// Unless they are zero, this part of a save has the sums that it needs. Until all have, nothing is freed.
  uint32_t part = 0;
  uint32_t parts = 0;
  Range saved;  ///< Keys that the save has done with.
};

}  // namespace pagepool
