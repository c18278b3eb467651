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
    std::string why_not;  ///< If there is no address, and none is pending.
    Instant found_at{};   ///< Of a lookup, whose answer may wait long to be collected.
  };

  [[nodiscard]] Answer resolve(const Address& address, Instant now);

 private:
  struct Entry {
    std::optional<SocketAddress> address;
    std::string why_not;
    std::future<Answer> lookup;
    Instant stale_at{};
  };

  std::map<std::pair<std::string, uint16_t>, Entry> entries_;
};

}  // namespace pagepool
