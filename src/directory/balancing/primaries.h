#pragma once

#include "directory/balancing/round.h"

namespace pagepool::directory {

/// Gives primaries to a server that is primary of too few of its copies, as one that has come back is. It
/// does so by swaps, which copy no page. True if it has found more to do, now or later.
[[nodiscard]] bool even_out_primaries(Round& round);

/// Has throttled servers swap their primaries with their backups, as fast as they can.
void relieve_throttled(Round& round);

}  // namespace pagepool::directory
