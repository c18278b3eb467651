#include "runtime/links/local_listeners.h"

#include <fmt/core.h>

#include <cerrno>

#include "pagepool/pagepool.hpp"
#include "runtime/links/socket_list.h"
#include "runtime/links/sockets.h"
#include "runtime/links/unproved.h"
#include "runtime/own_clock.h"
#include "runtime/sha256.h"

namespace pagepool {
namespace {

/// One signature follows for each of the listener's host keys, since a dialler may have only its spare.
std::string start_of_signed_names(PoolId pool) { return fmt::format("@pagepool/{:08x}:", raw(pool)); }

std::string signature_of(const SocketId& socket, const Address& local, const std::string& network,
                         const Key& key) {
  const std::string text =
      fmt::format("listener {} {} {} {}", socket.inode, socket.cookie, network, local.hostname);
  const auto words = std::bit_cast<std::array<uint64_t, 4>>(hmac_sha256(key, std::as_bytes(std::span(text))));
  return fmt::format("{:016x}{:016x}", words[0], words[1]);
}

std::vector<Address> signed_names(const Address& local, const Credentials& credentials) {
  const std::string network = own_network();
  std::vector<Address> names;
  for (const ListeningSocket& socket : listening_sockets(start_of_signed_names(credentials.pool))) {
    const auto has_signed = [&](const Key& key) {
      return socket.name.find(signature_of(socket.id, local, network, key)) != std::string::npos;
    };
    if (std::ranges::any_of(credentials.all_keys(Role::kClient), has_signed)) names.push_back({socket.name});
  }
  return names;
}

Descriptor connect_by_name(const Address& name) {
  Descriptor socket = connect_to(look_up(name, Lookup::kNumeric).value_or(SocketAddress{}));
  if (socket) watch_unproved(socket);
  return socket;
}

bool can_read_the_key(std::optional<uid_t> user) { return user == 0U || user == geteuid(); }

Holder holder_of_address(const Address& local) {
  Descriptor socket = connect_by_name(local);
  if (!socket) return errno == EAGAIN ? Holder::kStranger : Holder::kNobody;
  const bool is_agent = can_read_the_key(peer_user(socket));
  close_unproved(std::move(socket));
  return is_agent ? Holder::kAgent : Holder::kStranger;
}

}  // namespace

Holder holder_of(const Address& local, const Credentials& credentials) {
  return signed_names(local, credentials).empty() ? holder_of_address(local) : Holder::kAgent;
}

std::vector<Descriptor> listen_locally(const Address& local, const Credentials& credentials) {
  constexpr const char* kTaken = "this machine already has an agent for the pool";
  std::vector<Descriptor> sockets;
  try {
    sockets.push_back(listen_on(local));
  } catch (const Error&) {
    if (holder_of(local, credentials) == Holder::kAgent) throw std::runtime_error(kTaken);
  }
  sockets.push_back(listen_under([&](const Descriptor& socket) {
    Address name{start_of_signed_names(credentials.pool)};
    for (const Key& key : credentials.all_keys(Role::kClient))
      name.hostname += signature_of(id_of_socket(socket), local, own_network(), key);
    return name;
  }));
  // Only now, so that two which start together cannot both miss the other.
  if (signed_names(local, credentials).size() > 1) throw std::runtime_error(kTaken);
  return sockets;
}

Descriptor connect_locally(const Address& local, const Credentials& credentials) {
  if (const auto names = signed_names(local, credentials); !names.empty())
    return connect_by_name(names.front());
  Descriptor socket = connect_by_name(local);
  if (!socket || can_read_the_key(peer_user(socket))) return socket;
  close_unproved(std::move(socket));
  errno = ECONNREFUSED;
  return {};
}

}  // namespace pagepool
