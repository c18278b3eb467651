#pragma once

#include "world/world.h"

namespace pagepool::sim {

/// Restarts the servers of a full pool, or stops it through a power cut. One machine or disk may be lost, and
/// the leader may change. No page may be lost, and without a loss only written pages may be copied.
void run_planned_outage_trial(World& world);

}  // namespace pagepool::sim
