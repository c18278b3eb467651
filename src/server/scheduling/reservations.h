#pragma once

#include <optional>

#include "protocol/lulls.h"
#include "protocol/peer_messages.h"
#include "server/scheduling/call_pressure.h"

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

/// A third of survivors that have a tenth to spare would make a queue grow until their calls were pressed.
inline constexpr Duration kRepairsPartOfRound = 150us;

/// What a class of copies keeps of a shard's thread and of each direction of its link, however much accesses
/// want.
[[nodiscard]] constexpr ReservedShare reservation_of(CopyClass copies, Calls calls) {
  const auto [priority, has_rate] = copies;
  if (priority == Priority::kAwaited) return kUrgent;
  if (priority == Priority::kDrain && has_rate) return {1.0 / 3, 1ms};
  if (calls == Calls::kPressed || priority == Priority::kRebalance) return {kLeastShare, 2ms};
  if (priority == Priority::kDrain) return {1.0 / 8, 2ms};
  return {1.0 / 3, 1ms, calls == Calls::kShort ? kRepairsPartOfRound : Duration::max()};
}

}  // namespace pagepool
