#pragma once

#include "protocol/lulls.h"
#include "protocol/peer_messages.h"

namespace pagepool {

/// What a kind of copy keeps of a shard's thread and of each direction of its link, however much accesses
/// want. `has_rate` if an operator gave the drain one, and `pressed` is as in CallPressure.
[[nodiscard]] constexpr ReservedShare reservation_of(Priority priority, bool has_rate, bool pressed) {
  if (priority == Priority::kAwaited) return kUrgent;
  if (priority == Priority::kDrain && has_rate) return {1.0 / 3, 1ms};
  if (pressed || priority == Priority::kRebalance) return {1.0 / 32, 2ms};
  return priority == Priority::kRepair ? ReservedShare{1.0 / 3, 1ms} : ReservedShare{1.0 / 8, 2ms};
}

}  // namespace pagepool
