#pragma once

#include "world/world.h"

namespace pagepool::sim {

/// More clients than one turn may visit write to one hot page, and each to a distant page of its own. They
/// die or leave, and their region is dropped. Only so many can show a turn whose work grows with them.
void run_crowd_trial(World& world);

}  // namespace pagepool::sim
