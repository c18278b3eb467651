// Asks the running pool whether it has a file's keys.
#pragma once

#include "runtime/config.h"

namespace pagepool {

/// Throws unless the leader and every server that may still serve accept the keys that `config` uses.
void require_keys_everywhere(const Config& config);
/// The same for the leader alone.
void require_keys_at_leader(const Config& config);

}  // namespace pagepool
