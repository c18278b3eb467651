// Where a machine's agent listens.
#pragma once

#include "runtime/config.h"

namespace pagepool {

/// Each pool has its own, in each network namespace. $PAGEPOOL_AGENT, if set, picks one of several agents by
/// name. Throws Error(invalid) if that is no name.
[[nodiscard]] Address agent_address(const Config& config);

}  // namespace pagepool
