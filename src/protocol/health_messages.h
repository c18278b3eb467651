// How the directory learns what page traffic meets on its way to a shard. See docs/reference/health.md.
#pragma once

#include <vector>

#include "base/time.h"
#include "protocol/frame.h"
#include "protocol/ids.h"

namespace pagepool {

/// What a client or a shard has met on its link to `shard` since it last said so.
struct Trouble {
  ShardId shard{};
  Duration stalled{};  ///< All the silences longer than Settings::stall, while an answer was owed.
  /// From a client: the link has failed, and has not come back. From a shard: its copies do not get through.
  bool unreachable = false;
};

/// The most that one message lists. Whoever has more is more likely at fault than they all are.
inline constexpr size_t kMostTroubles = 1024;

/// From the directory to a client or a shard: send each of `shards` this many Probes, one after another.
struct ProbeRequest {
  static constexpr MessageType kType{140};
  std::vector<ShardId> shards;
  uint32_t probes = 0;
  /// To a client whose lease has lapsed: send one, on a new link with no hello.
  bool bare = false;
};

/// Its payload is a page, which the shard sends back in the same message.
struct Probe {
  static constexpr MessageType kType{141};
  uint64_t number = 0;
};

/// To the directory, once for each ProbeRequest: a page has gone to `shard` and come back intact.
struct Echoed {
  static constexpr MessageType kType{142};
  ShardId shard{};
};

}  // namespace pagepool
