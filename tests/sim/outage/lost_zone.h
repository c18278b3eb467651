#pragma once

#include "world/world.h"

namespace pagepool::sim {

/// A pool with two zones loses one. Meanwhile one server of the other is away, or all are, or none. No page
/// may be lost, and none may have both copies in one zone before an operator has said so.
void run_lost_zone_trial(World& world);

}  // namespace pagepool::sim
