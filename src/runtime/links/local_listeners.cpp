#include "runtime/links/local_listeners.h"

#include <fmt/core.h>

#include <cerrno>

#include "base/sha256.h"
#include "pagepool/pagepool.hpp"
#include "runtime/links/local_fault.h"
#include "runtime/links/socket_list.h"
#include "runtime/links/sockets.h"
#include "runtime/links/unproved.h"
#include "runtime/own_clock.h"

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

/// Ends a signed name. It proves nothing, but lets a program with another key say what is wrong.
std::string tag_of(const Address& local) {
  const Sha256 hash = sha256({std::as_bytes(std::span(local.hostname))});
  return fmt::format("/{:08x}", std::bit_cast<std::array<uint32_t, 8>>(hash)[0]);
}

struct Listeners {
  std::vector<Address> signed_names;
  bool has_stranger = false;
  int shortage = 0;  ///< The errno, if this process lacks what it takes to look. An agent may be there.
};

Listeners sort_out(const std::vector<ListeningSocket>& sockets, const Address& local,
                   const Credentials& credentials) {
  const std::string network = own_network();
  Listeners found;
  for (const ListeningSocket& socket : sockets) {
    const auto has_signed = [&](const Key& key) {
      return socket.name.find(signature_of(socket.id, local, network, key)) != std::string::npos;
    };
    if (std::ranges::any_of(credentials.all_keys(Role::kClient), has_signed)) {
      found.signed_names.push_back({socket.name});
    } else if (socket.name.ends_with(tag_of(local))) {
      found.has_stranger = true;
    }
  }
  return found;
}

Listeners listeners_at(const Address& local, const Credentials& credentials) {
  return sort_out(listening_sockets(start_of_signed_names(credentials.pool)), local, credentials);
}

/// Each listing walks all of the machine's Unix sockets, and one is enough to show that an agent is there.
Listeners look_for_agent(const Address& local, const Credentials& credentials) {
  const SocketListing listing = list_sockets_once(start_of_signed_names(credentials.pool));
  if (is_shortage(listing.error)) return {.shortage = listing.error};
  const Listeners first = sort_out(listing.sockets, local, credentials);
  return first.signed_names.empty() ? listeners_at(local, credentials) : first;
}

}  // namespace

Holder holder_of(const Address& local, const Credentials& credentials) {
  const Listeners found = look_for_agent(local, credentials);
  if (found.shortage != 0)
    throw Error(Status::unavailable, local_cause_of(found.shortage) + ", so it cannot look for an agent");
  if (!found.signed_names.empty()) return Holder::kAgent;
  return found.has_stranger ? Holder::kStranger : Holder::kNobody;
}

Descriptor listen_locally(const Address& local, const Credentials& credentials) {
  constexpr const char* kTaken = "this machine already has an agent for the pool";
  // First, so that no guest dials a socket that is about to close.
  if (holder_of(local, credentials) == Holder::kAgent) throw std::runtime_error(kTaken);
  Descriptor listener = listen_under([&](const Descriptor& socket) {
    Address name{start_of_signed_names(credentials.pool)};
    for (const Key& key : credentials.all_keys(Role::kClient))
      name.hostname += signature_of(id_of_socket(socket), local, own_network(), key);
    name.hostname += tag_of(local);
    return name;
  });
  // Again, so that two which start together cannot both miss the other.
  const size_t agents = listeners_at(local, credentials).signed_names.size();
  if (agents > 1) throw std::runtime_error(kTaken);
  if (agents == 0)
    throw std::runtime_error(
        "no program could find this agent: it needs AF_NETLINK and the kernel's unix_diag");
  return listener;
}

Descriptor connect_locally(const Address& local, const Credentials& credentials) {
  const Listeners found = look_for_agent(local, credentials);
  if (found.signed_names.empty()) {
    errno = found.shortage != 0 ? found.shortage : ECONNREFUSED;
    return {};
  }
  Descriptor socket =
      connect_to(look_up(found.signed_names.front(), Lookup::kNumeric).value_or(SocketAddress{}));
  if (socket) watch_unproved(socket);
  return socket;
}

}  // namespace pagepool
