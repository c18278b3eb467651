#pragma once

#include "checks/committed_table.h"

namespace pagepool::sim {

/// For a pool whose network has had no fault. Aborts unless the shard that is being evicted was sent away
/// by an operator, or its own server has ended, stalled or run short of memory.
void require_cause_of_eviction(Pool& pool, const ShardEntry& evicted);

}  // namespace pagepool::sim
