// How the directory learns what page traffic meets on its way to a node. docs/health.md has the rules.
#pragma once

#include <vector>

#include "base/time.h"
#include "protocol/frame.h"
#include "protocol/ids.h"

namespace pagepool {

/// What a host or a node has met on its link to `node` since it last said so.
struct Trouble {
  NodeId node{};
  Duration stalled{};        ///< All the silences longer than Settings::stall, while an answer was owed.
  bool unreachable = false;  ///< The link has failed, and has not come back.
};

/// The most that one message lists. Whoever has more is more likely at fault than they all are.
inline constexpr size_t kMostTroubles = 1024;

/// From the directory to a host or a node: send each of `nodes` this many Probes, one after another.
struct Examine {
  static constexpr MessageType kType{140};
  std::vector<NodeId> nodes;
  uint32_t probes = 0;
};

/// Its payload is a page, which the node sends back in the same message.
struct Probe {
  static constexpr MessageType kType{141};
  uint64_t number = 0;
};

/// To the directory, once for each Examine: a page has gone to `node` and come back intact.
struct Echoed {
  static constexpr MessageType kType{142};
  NodeId node{};
};

}  // namespace pagepool
