#pragma once

#include "world/world.h"

namespace pagepool::sim {

/// After a stop, the power fails again and again. Each time some machines stay off, and some start without
/// their disks. The pool must stay stopped until all run at once, and then have every page.
void run_repeated_cuts_trial(World& world);

}  // namespace pagepool::sim
