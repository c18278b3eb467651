#pragma once

#include "world/world.h"

namespace pagepool::sim {

struct TrialResult {
  uint64_t digest = 0;
  Tally tally;
};

/// Builds a pool from `seed`, puts it through faults under load, and lets it heal. Aborts if a check fails.
[[nodiscard]] TrialResult run_trial(uint64_t seed, bool tracing);

}  // namespace pagepool::sim
