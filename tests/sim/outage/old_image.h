#pragma once

#include "world/world.h"

namespace pagepool::sim {

/// Every process is killed, and one machine goes back to an image that no stored count of heartbeats shows to
/// be old. Its pages must wait for their other copies, and go on waiting if those are declared dead.
void run_old_image_trial(World& world);

}  // namespace pagepool::sim
