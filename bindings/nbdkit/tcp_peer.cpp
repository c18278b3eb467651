#include "tcp_peer.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <algorithm>
#include <cstdint>
#include <filesystem>
#include <string>

namespace pagepool {
namespace {

/// A busy peer always owes an acknowledgement, and may put it off for 40 ms.
constexpr uint32_t kRecentMilliseconds = 10;

bool leads_to(int descriptor, std::span<const std::byte> peer) {
  sockaddr_storage address{};
  socklen_t size = sizeof address;
  return getpeername(descriptor, reinterpret_cast<sockaddr*>(&address), &size) == 0 &&
         address.ss_family != AF_UNIX &&
         std::ranges::equal(std::as_bytes(std::span(&address, 1)).first(size), peer);
}

tcp_info state_of(int descriptor) {
  tcp_info info{};
  socklen_t size = sizeof info;
  return getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &size) == 0 ? info : tcp_info{};
}

}  // namespace

TcpPeer::TcpPeer(std::span<const std::byte> address) {
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    if (const int descriptor = std::stoi(entry.path().filename()); leads_to(descriptor, address))
      socket_ = descriptor;
  }
}

bool TcpPeer::is_awaited() const {
  const tcp_info state = state_of(socket_);
  return state.tcpi_unacked > 0 && state.tcpi_last_ack_recv > kRecentMilliseconds;
}

std::chrono::microseconds TcpPeer::time_to_answer() const {
  return std::chrono::microseconds(state_of(socket_).tcpi_rto);
}

}  // namespace pagepool
