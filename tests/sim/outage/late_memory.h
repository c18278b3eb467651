#pragma once

#include "world/world.h"

namespace pagepool::sim {

/// Kills several servers of a full pool at once. Some first start without their memory, as when a disk is
/// mounted late, and one may have lost it for good. No operator gives anything up, and no page may be lost.
void run_late_memory_trial(World& world);

}  // namespace pagepool::sim
