#pragma once

#include "world/world.h"

namespace pagepool::sim {

/// Two partners of several shards start with memory that they left long ago, after a stop or a kill. No page
/// may be lost, since their latest memory still exists.
void run_stale_memory_trial(World& world);

}  // namespace pagepool::sim
