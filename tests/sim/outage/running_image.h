#pragma once

#include "world/world.h"

namespace pagepool::sim {

/// A machine resumes an image in which its server was running, a moment later or after every page has
/// been written again.
void run_running_image_trial(World& world);

}  // namespace pagepool::sim
