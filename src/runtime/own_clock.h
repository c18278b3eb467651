#pragma once

#include <filesystem>
#include <string>

#include "base/time.h"
#include "protocol/clock_id.h"
#include "protocol/ids.h"

namespace pagepool {

/// Tells which CLOCK_BOOTTIME this process reads. In any doubt it is one that can stop and that nobody
/// shares.
///
/// The answer can change. CRIU restores a process into a new time namespace, in which the clock goes on from
/// where the checkpoint left it. One thread at a time may use the object.
class OwnClock {
 public:
  OwnClock();

  /// `now` is a reading that the caller has already taken. If the clock missed a restore before that reading,
  /// the answer shows it.
  [[nodiscard]] ClockId id(Instant now);

 private:
  Duration boot_;       ///< When the clock read zero, by the wall clock.
  std::string origin_;  ///< The boot and the time namespace in which `id_` was worked out.
  ClockId id_;
  Instant checked_ = Instant::min();
};

/// Whether the processor reports a hypervisor, or is of a kind that cannot be asked.
[[nodiscard]] bool may_be_virtual();
/// Whether the process whose /proc/PID/ns is `namespaces` surely reads the kernel's clock with no offset.
[[nodiscard]] bool reads_kernel_clock(const std::filesystem::path& namespaces);

/// The same for all processes on this kernel, in whichever container, until it restarts. Zero if unknown.
[[nodiscard]] uint64_t own_boot();
/// The same for all processes that share this one's network interfaces.
[[nodiscard]] MachineId own_machine();
/// Names this thread's network namespace among all that exist, on any machine.
[[nodiscard]] std::string own_network();

}  // namespace pagepool
