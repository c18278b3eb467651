#pragma once

#include <cstdint>

namespace pagepool {

/// The count of heartbeats that a shard leaves in its memory as it leaves for an errand. Such memory has
/// every write of that id, even if it is an image. A reader that does not know this value takes it for a high
/// count.
inline constexpr uint64_t kFinalCount = UINT64_MAX;

}  // namespace pagepool
