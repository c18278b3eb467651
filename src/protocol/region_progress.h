#pragma once

#include "protocol/directory_messages.h"

namespace pagepool {

/// The RegionCall with this tag, or one that it waits behind, has got further. Level 6.
struct RegionProgress {
  static constexpr MessageType kType{79};
  uint64_t tag = 0;
};

}  // namespace pagepool
