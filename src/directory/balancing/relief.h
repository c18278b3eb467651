#pragma once

#include "directory/balancing/round.h"

namespace pagepool::directory {

/// Brings servers down to their Limit. Their primaries change places with their backups, and
/// their backups are copied from the primaries, so no page crosses their ports.
void relieve_throttled(Round& round);

}  // namespace pagepool::directory
