#include "runtime/links/socket_list.h"

#include <linux/netlink.h>
#include <linux/sock_diag.h>
#include <linux/unix_diag.h>
#include <netinet/tcp.h>
#include <sys/socket.h>
#include <sys/stat.h>

#include <cerrno>
#include <cstring>
#include <map>
#include <optional>
#include <ranges>
#include <utility>

#include "base/mix.h"

namespace pagepool {
namespace {

constexpr int kMostListings = 6;

/// The start of each message in the answer. Its name is the first attribute, and follows.
struct ListedSocket {
  nlmsghdr header;
  unix_diag_msg socket;
  nlattr name;
};

}  // namespace

SocketListing list_sockets_once(std::string_view prefix) {
  const struct {
    nlmsghdr header;
    unix_diag_req body;
  } request{{sizeof request, SOCK_DIAG_BY_FAMILY, NLM_F_REQUEST | NLM_F_DUMP},
            {.sdiag_family = AF_UNIX, .udiag_states = 1U << TCP_LISTEN, .udiag_show = UDIAG_SHOW_NAME}};
  const Descriptor kernel(socket(AF_NETLINK, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, NETLINK_SOCK_DIAG));
  SocketListing found;
  if (!kernel || send(kernel.get(), &request, sizeof request, 0) < 0) return {.error = errno};
  // The kernel makes each part of its answer as the one before is read, and no larger than this.
  std::vector<char> part(size_t{32} << 10U);
  for (ssize_t size = 0; (size = recv(kernel.get(), part.data(), part.size(), 0)) > 0;) {
    for (std::string_view rest(part.data(), size); rest.size() >= sizeof(ListedSocket);) {
      ListedSocket listed{};
      std::memcpy(&listed, rest.data(), sizeof listed);
      if (listed.header.nlmsg_type != SOCK_DIAG_BY_FAMILY) return found;
      const auto [low, high] = listed.socket.udiag_cookie;
      const SocketId id{listed.socket.udiag_ino, low | uint64_t{high} << 32U};
      found.digest += mix_bits(id.cookie);
      std::string name(rest.substr(sizeof listed, listed.name.nla_len - sizeof(nlattr)));
      if (listed.name.nla_type == UNIX_DIAG_NAME && name.starts_with('\0') &&
          name.replace(0, 1, 1, '@').starts_with(prefix)) {
        found.sockets.push_back({std::move(name), id});
      }
      rest.remove_prefix(std::min<size_t>(listed.header.nlmsg_len, rest.size()));
    }
  }
  return found;
}

SocketId id_of_socket(const Descriptor& socket) {
  struct stat status {};
  uint64_t cookie = 0;
  socklen_t size = sizeof cookie;
  if (fstat(socket.get(), &status) != 0 ||
      getsockopt(socket.get(), SOL_SOCKET, SO_COOKIE, &cookie, &size) != 0)
    throw_errno("cannot identify a socket");
  return {static_cast<uint32_t>(status.st_ino), cookie};
}

std::vector<ListeningSocket> combine_listings(const std::function<SocketListing()>& list) {
  std::map<uint64_t, ListeningSocket> by_cookie;
  std::optional<uint64_t> last;
  for (int count = 0; count < kMostListings; ++count) {
    const SocketListing listing = list();
    for (const ListeningSocket& socket : listing.sockets) by_cookie.try_emplace(socket.id.cookie, socket);
    if (std::exchange(last, listing.digest) == listing.digest) break;
  }
  const auto sockets = by_cookie | std::views::values;
  return {sockets.begin(), sockets.end()};
}

std::vector<ListeningSocket> listening_sockets(std::string_view prefix) {
  return combine_listings([&] { return list_sockets_once(prefix); });
}

}  // namespace pagepool
