#pragma once

#include <chrono>
#include <cstddef>
#include <span>

namespace pagepool {

/// The other end of one NBD connection. Over TCP its hang-up comes after all that it sent before. If that is
/// stuck, the hang-up shows only when the peer answers a reply with a reset.
class TcpPeer {
 public:
  /// Finds this process's socket to that address, since nbdkit does not show it to its plugins.
  explicit TcpPeer(std::span<const std::byte> address);

  /// Whether it has been silent for a while, and has yet to acknowledge a reply. Never so on a Unix socket.
  [[nodiscard]] bool is_awaited() const;
  /// How long TCP would wait for its answer. Zero on a Unix socket.
  [[nodiscard]] std::chrono::microseconds time_to_answer() const;

 private:
  int socket_ = -1;
};

}  // namespace pagepool
