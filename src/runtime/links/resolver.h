#pragma once

#include <future>
#include <map>

#include "runtime/links/sockets.h"

namespace pagepool {

/// Looks names up on other threads, so that slow DNS never stalls a loop.
/// A name that was found once keeps its last address while a newer one is fetched, or while DNS is down.
class Resolver {
 public:
  struct Answer {
    bool pending = false;  ///< Ask again soon.
    std::optional<SocketAddress> address;
  };

  [[nodiscard]] Answer resolve(const Address& address, Instant now);

 private:
  struct Entry {
    std::optional<SocketAddress> address;
    std::future<std::optional<SocketAddress>> lookup;
    Instant stale_at{};
  };

  std::map<std::pair<std::string, uint16_t>, Entry> entries_;
};

}  // namespace pagepool
