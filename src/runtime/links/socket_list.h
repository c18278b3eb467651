// What the kernel says of the Unix sockets in this network namespace.
#pragma once

#include <functional>

#include "runtime/system.h"

namespace pagepool {

/// No other socket has it until the machine is restarted.
struct SocketId {
  uint32_t inode = 0;
  uint64_t cookie = 0;
};

struct ListeningSocket {
  std::string name;  ///< As in a local Address.
  SocketId id;
};

[[nodiscard]] SocketId id_of_socket(const Descriptor& socket);

/// Those with an abstract name that starts with `prefix`, '@' included. None if the kernel will not say.
[[nodiscard]] std::vector<ListeningSocket> listening_sockets(std::string_view prefix);

struct SocketListing {
  std::vector<ListeningSocket> sockets;
  uint64_t digest = 0;  ///< Of all the listening sockets that were listed, whatever their names.
  int error = 0;        ///< The errno, if the kernel could not be asked.
};

/// One listing of those sockets. What it has is so, but it may have skipped some.
[[nodiscard]] SocketListing list_sockets_once(std::string_view prefix);

/// The kernel lists sockets in parts, and goes on by counting. So while others come and go, it may skip one
/// or repeat one. This takes listings until two agree, or a few have not, and gives each of their sockets
/// once.
[[nodiscard]] std::vector<ListeningSocket> combine_listings(const std::function<SocketListing()>& list);

}  // namespace pagepool
