#pragma once

#include "world/world.h"

namespace pagepool::sim {

/// Both servers of some pages are away for so many commits that the leader thins out its marks.
void run_long_absence_trial(World& world);

}  // namespace pagepool::sim
