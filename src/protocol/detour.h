#pragma once

#include "protocol/frame.h"
#include "protocol/levels.h"

namespace pagepool {

/// After a PeerHello, from a member that reaches no directory. The rest of the link is passed to and from the
/// receiver's leader, or the link is closed. Level 4.
struct Detour {
  static constexpr MessageType kType{69};
  Levels levels;  ///< Always kDetourLevels. The table already has a member's own.
};

/// Release 0.4.0 guides only a sender that names these.
inline constexpr Levels kDetourLevels{.oldest = 3, .newest = 4};

/// The sender then tries the direct way again.
inline constexpr Duration kLongestDetour = 30s;

}  // namespace pagepool
