#pragma once

#include "world/world.h"

namespace pagepool::sim {

/// Saves snapshots of several regions under chains of dependent writes, while pages move, servers restart and
/// faults strike. Each that is saved must be of one moment, and without a fault or a lack of room each must
/// be saved. None may cost a write, or leave memory behind.
void run_snapshot_trial(World& world);

}  // namespace pagepool::sim
