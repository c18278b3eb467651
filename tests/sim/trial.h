#pragma once

#include "world/world.h"

namespace pagepool::sim {

/// Seeds that are a multiple of this apart have the same plans, and differ in what chance makes of them.
inline constexpr uint64_t kStories = uint64_t{1} << 32U;

struct TrialResult {
  uint64_t digest = 0;
  Tally tally;
};

/// The names of the kinds of trial. Every seed has the first, and some seeds have each of the others.
[[nodiscard]] std::vector<std::string> kinds_of_trial();

/// For each kind that `seed` has, builds a pool, puts it through faults under load, and lets it heal. Aborts
/// if a check fails. With `only_kind` it runs that one alone, whatever the seed.
[[nodiscard]] TrialResult run_trial(uint64_t seed, bool tracing, std::string_view only_kind = {});

}  // namespace pagepool::sim
