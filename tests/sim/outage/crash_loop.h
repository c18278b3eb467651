#pragma once

#include "world/world.h"

namespace pagepool::sim {

/// Kills the servers of a full pool up to 50 times, perhaps during the repair of a lost machine. With no new
/// server, every page must get two copies again, and the table must not grow with the kills.
void run_crash_loop_trial(World& world);

}  // namespace pagepool::sim
