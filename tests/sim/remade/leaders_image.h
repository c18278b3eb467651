#pragma once

#include "world/world.h"

namespace pagepool::sim {

/// The only directory resumes an image of itself and its etcd, and gives out ids that servers know already.
void run_leaders_image_trial(World& world);

}  // namespace pagepool::sim
