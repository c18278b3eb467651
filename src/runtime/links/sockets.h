// Opens non-blocking TCP sockets that do not delay small packets, and Unix sockets for local addresses.
#pragma once

#include <sys/socket.h>

#include <functional>
#include <optional>

#include "protocol/ids.h"
#include "runtime/system.h"

namespace pagepool {

struct SocketAddress {
  sockaddr_storage storage{};
  socklen_t size = 0;
};

enum class Lookup : uint8_t { kNumeric, kByName };
/// Who spaces out what a socket sends.
enum class Pacer : uint8_t { kSystem, kCaller };

/// A lookup by name may wait for DNS. IPv4 wins where a name has both, so that listener and dialler agree.
/// If it finds nothing it sets `why_not`, unless that is null.
[[nodiscard]] std::optional<SocketAddress> look_up(const Address& address, Lookup lookup,
                                                   std::string* why_not = nullptr);

/// These three throw Error(invalid) that names the address and the cause.
[[nodiscard]] Descriptor bind_to(const Address& address);
[[nodiscard]] Descriptor listen_on(const Address& address);
/// At the local address that `name_for` makes for the new socket.
[[nodiscard]] Descriptor listen_under(const std::function<Address(const Descriptor&)>& name_for);
/// Starts to connect. The result is empty, with errno set, if that fails at once.
[[nodiscard]] Descriptor connect_to(const SocketAddress& address, Pacer pacer = Pacer::kSystem);
/// Chooses Reno, which every Linux allows and which sends at once all that its window holds. BBR would keep
/// to the rate that it has lately seen, so that bytes leave long after the moment chosen for them.
void leave_pace_to_caller(const Descriptor& socket);

[[nodiscard]] uint16_t local_port(const Descriptor& socket);
/// Of a Unix socket. Zero if it is outside our pid namespace.
[[nodiscard]] uint32_t peer_process(const Descriptor& socket);
/// Of a Unix socket.
[[nodiscard]] std::optional<uid_t> peer_user(const Descriptor& socket);
/// The name that connect_to() gave the dialling end of a Unix socket. While that end is open, no other socket
/// of its network namespace has it.
[[nodiscard]] std::string dialler_name(const Descriptor& socket, bool is_dialler);
/// The peer's host, or its user if it is on a Unix socket.
[[nodiscard]] std::string peer_hostname(const Descriptor& socket);

/// Why its dial has failed, or 0.
[[nodiscard]] int take_error(const Descriptor& socket);
[[nodiscard]] bool means_no_route(int error);

}  // namespace pagepool
