#pragma once

#include "world/world.h"

namespace pagepool::sim {

/// A running server's machine resumes an image, and its hypervisor says so. Nobody else can: its partner is
/// lost at that moment, or resumes an image too, or it had none.
void run_told_image_trial(World& world);

}  // namespace pagepool::sim
