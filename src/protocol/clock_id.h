#pragma once

#include <cstdint>

namespace pagepool {

/// Names a clock that can stand still, such as a virtual machine's. Processes with one id stop together.
enum class ClockId : uint64_t {};

/// A clock that runs whenever real time does.
inline constexpr ClockId kSteadyClock{};

/// Whether the primary's clock or the reader's is sure to run whenever the clock of a lease's grantor does.
/// If neither is, both could sleep through the end of the lease, and nothing would tell them.
[[nodiscard]] constexpr bool can_time_lease(ClockId primary, ClockId reader, ClockId grantor) {
  return primary == kSteadyClock || reader == kSteadyClock || primary == grantor || reader == grantor;
}

}  // namespace pagepool
