#pragma once

#include <optional>

#include "protocol/lulls.h"
#include "protocol/peer_messages.h"

namespace pagepool {

/// The lesser of two is the more urgent.
struct CopyClass {
  Priority priority{};
  bool has_rate = false;  ///< An operator gave the drain one.

  constexpr bool operator<(const CopyClass& other) const {
    return priority != other.priority ? priority < other.priority : has_rate && !other.has_rate;
  }
};

/// Makes `most` the more urgent of the two.
constexpr void keep_most_urgent(std::optional<CopyClass>& most, std::optional<CopyClass> other) {
  if (other && (!most || *other < *most)) most = other;
}

/// What a class of copies keeps of a shard's thread and of each direction of its link, however much accesses
/// want. `pressed` is as in CallPressure.
[[nodiscard]] constexpr ReservedShare reservation_of(CopyClass copies, bool pressed) {
  const auto [priority, has_rate] = copies;
  if (priority == Priority::kAwaited) return kUrgent;
  if (priority == Priority::kDrain && has_rate) return {1.0 / 3, 1ms};
  if (pressed || priority == Priority::kRebalance) return {1.0 / 32, 2ms};
  return priority == Priority::kRepair ? ReservedShare{1.0 / 3, 1ms} : ReservedShare{1.0 / 8, 2ms};
}

}  // namespace pagepool
