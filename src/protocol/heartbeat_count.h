#pragma once

#include <cstdint>

namespace pagepool {

/// Set in the count of heartbeats that a shard leaves in its memory as it leaves for an errand. Unless the
/// rest of the count shows it to be old, such memory has every write of that id, even if it is an image.
inline constexpr uint64_t kFinalBit = uint64_t{1} << 63U;
/// Stands for any such count below format level 7. It is never too low.
inline constexpr uint64_t kFinalCount = UINT64_MAX;

}  // namespace pagepool
