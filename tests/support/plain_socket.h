#pragma once

#include <fcntl.h>
#include <netinet/in.h>
#include <poll.h>

#include <array>

#include "runtime/config.h"
#include "runtime/links/sockets.h"

namespace pagepool {

/// A blocking connection to a loopback port, which sends whatever a test likes.
class PlainSocket {
 public:
  /// It comes from 127.0.0.`source`.
  explicit PlainSocket(uint16_t port, int source = 1)
      : socket_(bind_to({"127.0.0." + std::to_string(source), 0})) {
    const SocketAddress peer = look_up({kLoopback, port}, Lookup::kNumeric).value();
    fcntl(socket_.get(), F_SETFL, 0);
    if (connect(socket_.get(), reinterpret_cast<const sockaddr*>(&peer.storage), peer.size) != 0) {
      throw_errno("cannot connect");
    }
  }

  /// False if the peer has closed.
  bool send(std::string_view bytes) const {
    return ::send(socket_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL) == std::ssize(bytes);
  }

  /// Whether the peer has answered or closed.
  [[nodiscard]] bool has_heard() const {
    pollfd state{socket_.get(), POLLIN};
    return poll(&state, 1, 0) == 1;
  }

  [[nodiscard]] std::string read_to_end() const {
    std::string all;
    std::array<char, 4096> piece{};
    for (ssize_t count = 0; (count = recv(socket_.get(), piece.data(), piece.size(), 0)) > 0;) {
      all.append(piece.data(), count);
    }
    return all;
  }

 private:
  Descriptor socket_;
};

}  // namespace pagepool
