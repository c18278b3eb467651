// How an agent and its guests meet at a local address, which has no owner, so that any user could take it.
//
// A listener has a *signed name* beside the address. That is a signature of the address and of the listening
// socket's own identity, made with the host key. So nobody without the key can take it first, and it is worth
// nothing on another socket later. Diallers pick it from the kernel's list of listening sockets.
#pragma once

#include <vector>

#include "runtime/credentials.h"
#include "runtime/system.h"

namespace pagepool {

enum class Holder : uint8_t {
  kNobody,
  /// Has a signed name, or listens at the address as root or our own user, who can read the key. An agent of
  /// release 0.2.0 has only the address. It may be stopped.
  kAgent,
  kStranger,  ///< Somebody else listens at the address.
};

/// Never waits.
[[nodiscard]] Holder holder_of(const Address& local, const Credentials& credentials);

/// Listens under a signed name, and for programs of release 0.2.0 at the address too, if that is free.
/// Throws std::runtime_error if an agent holds it.
[[nodiscard]] std::vector<Descriptor> listen_locally(const Address& local, const Credentials& credentials);

/// As connect_to(), but only to an agent.
[[nodiscard]] Descriptor connect_locally(const Address& local, const Credentials& credentials);

}  // namespace pagepool
