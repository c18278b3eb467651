// How long a server that has been found at fault must stay well, in health rounds.
#pragma once

#include <algorithm>
#include <cstdint>

namespace pagepool::directory {

/// To be rid of its strikes.
inline constexpr uint32_t kForgivenAfter = 3600;

/// To be trusted again.
[[nodiscard]] inline uint64_t probation_after(uint32_t strikes) {
  constexpr uint64_t kFirstProbation = 10;
  constexpr uint32_t kMostDoublings = 8;
  return kFirstProbation << (std::clamp(strikes, 1U, kMostDoublings + 1) - 1);
}

}  // namespace pagepool::directory
