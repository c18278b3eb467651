#pragma once

#include "protocol/clock_id.h"

namespace pagepool {

/// Which CLOCK_BOOTTIME this process reads. In any doubt it is one that can stop and that nobody shares.
[[nodiscard]] ClockId own_clock();

}  // namespace pagepool
