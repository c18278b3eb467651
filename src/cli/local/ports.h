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

/// Whether something takes connections at `address`, which is a loopback one.
[[nodiscard]] bool is_listening(const Address& address);

}  // namespace pagepool
