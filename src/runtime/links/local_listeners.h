// How an agent and its guests meet. A plain local address has no owner, so any user could take it.
//
// So an agent listens under a *signed name*. That is a signature of the address and of the listening socket's
// own identity, made with the host key. Nobody without the key can take it first, and it is worth nothing on
// another socket later. Diallers pick it from the kernel's list of listening sockets.
#pragma once

#include "runtime/credentials.h"
#include "runtime/system.h"

namespace pagepool {

enum class Holder : uint8_t {
  kNobody,
  kAgent,     ///< Listens under a signed name. It may be stopped.
  kStranger,  ///< Somebody claims the address under a name that none of our keys has signed.
};

/// Never waits. Throws Error(unavailable) if this process lacks the descriptors or memory to look.
[[nodiscard]] Holder holder_of(const Address& local, const Credentials& credentials);

/// Listens under a signed name. Throws std::runtime_error if an agent holds the address.
[[nodiscard]] Descriptor listen_locally(const Address& local, const Credentials& credentials);

/// As connect_to(), but only to an agent.
[[nodiscard]] Descriptor connect_locally(const Address& local, const Credentials& credentials);

}  // namespace pagepool
