#pragma once

#include <cstdint>
#include <vector>

#include "protocol/ids.h"
#include "runtime/system.h"

namespace pagepool {

/// Consecutive free loopback ports, which no other `pagepool up` picks while this object lives.
///
/// They lie below the range from which Linux gives ports to outgoing connections. They come in whole blocks
/// in which nothing listens, so a pool also keeps the ports of a process that it will restart.
class PortReservation {
 public:
  /// Throws Error if there are not that many.
  explicit PortReservation(uint32_t count);

  /// The first of the next `count` ports.
  [[nodiscard]] uint16_t take(uint32_t count) { return std::exchange(next_, next_ + count); }

 private:
  [[nodiscard]] bool claim(uint32_t block);

  std::vector<Descriptor> claims_;
  uint16_t next_ = 0;
};

/// Keeps every PortReservation away from the block that `port` is in. Empty if someone else has that lock.
[[nodiscard]] Descriptor lock_block_of(uint16_t port);

/// Waits a while for a process that has just died to let go of a loopback port. Its ports close only after
/// its files, which can be slow, and a child that dies with it keeps its own for longer still.
void await_release(uint16_t port);

/// Whether something takes connections at `address`, which is a loopback one.
[[nodiscard]] bool is_listening(const Address& address);

}  // namespace pagepool
