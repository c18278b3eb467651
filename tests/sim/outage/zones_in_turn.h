#pragma once

#include "world/world.h"

namespace pagepool::sim {

/// One of two zones is failed over and keeps its memory. Then the other loses its own, and the first is back.
void run_zones_in_turn_trial(World& world);

}  // namespace pagepool::sim
