// Asks the running pool whether it has a file's keys.
#pragma once

#include "runtime/config.h"

namespace pagepool {

/// Throws unless every directory and agent, and every server that may still serve, accepts the keys that
/// `config` uses.
void require_keys_everywhere(const Config& config);
/// The same for the leader alone.
void require_keys_at_leader(const Config& config);

}  // namespace pagepool
