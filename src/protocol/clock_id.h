#pragma once

#include <cstdint>

namespace pagepool {

/// Names a clock. Processes with one id stop together. The id is odd if the clock is known to be one that can
/// stand still, such as a virtual machine's.
enum class ClockId : uint64_t {};

/// A clock that seems steady and has no name. So it shows nothing to be shared.
inline constexpr ClockId kSteadyClock{};

/// Its process found no sign that it can stop. A hypervisor may be hiding, though.
[[nodiscard]] constexpr bool seems_steady(ClockId clock) { return static_cast<uint64_t>(clock) % 2 == 0; }

/// Whether the primary's clock or the reader's is sure to run whenever the clock of a lease's grantor does.
/// If neither is, both could sleep through the end of the lease, and nothing would tell them.
/// `bare_metal` is the operator's word that a clock which seems steady is so.
[[nodiscard]] constexpr bool can_time_lease(ClockId primary, ClockId reader, ClockId grantor,
                                            bool bare_metal) {
  if (bare_metal && (seems_steady(primary) || seems_steady(reader))) return true;
  return grantor != kSteadyClock && (primary == grantor || reader == grantor);
}

}  // namespace pagepool
