#pragma once

#include "world/world.h"

namespace pagepool::sim {

/// Fills a pool as far as it may be filled, and cuts off several servers until they are evicted, so that some
/// pages lose both replicas. If all come back, every page must be served within two seconds, and no page may
/// be copied that was not written meanwhile. If one is dead, the repair must still end.
void run_outage_trial(World& world);
/// Such a pool must also heal beside a cut that is never mended, and after a pause and a crash.
void run_healing_trial(World& world);

}  // namespace pagepool::sim
