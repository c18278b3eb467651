#pragma once

#include "world/world.h"

namespace pagepool::sim {

/// One server of a pool with two zones is away, and the whole of the other zone loses its memory.
void run_lost_zone_trial(World& world);

}  // namespace pagepool::sim
