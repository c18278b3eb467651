#pragma once

#include <cstdint>

namespace pagepool {

/// How a thread's time has lately gone, in percent.
struct CpuShares {
  uint32_t used = 0;
  uint32_t denied = 0;  ///< It would not have been let run: for a quota, a rival, a hypervisor or swapping.
};

}  // namespace pagepool
