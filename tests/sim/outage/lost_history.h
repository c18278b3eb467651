#pragma once

#include "world/world.h"

namespace pagepool::sim {

/// Half of the servers are cut off and evicted, and the others go on writing. Then etcd goes back to before
/// that, and its directories reach only the half that was left behind.
void run_lost_history_trial(World& world);

}  // namespace pagepool::sim
