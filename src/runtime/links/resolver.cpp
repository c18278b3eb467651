#include "runtime/links/resolver.h"

#include "pagepool/pagepool.hpp"
#include "runtime/threads.h"

namespace pagepool {
namespace {

constexpr Duration kFreshFor = 5s;

/// Not std::async, whose future would make the loop's destructor wait for DNS.
std::future<std::optional<SocketAddress>> look_up_elsewhere(const Address& address) {
  auto found = std::make_shared<std::promise<std::optional<SocketAddress>>>();
  auto result = found->get_future();
  try {
    start_detached_thread([address, found] { found->set_value(look_up(address, Lookup::kByName)); });
  } catch (const Error&) {
    return {};
  }
  return result;
}

}  // namespace

Resolver::Answer Resolver::resolve(const Address& address, Instant now) {
  if (auto numeric = look_up(address, Lookup::kNumeric)) return {.address = numeric};
  Entry& entry = entries_[{address.host, address.port}];
  if (entry.lookup.valid() && entry.lookup.wait_for(0s) == std::future_status::ready) {
    if (auto found = entry.lookup.get()) entry.address = found;
    entry.stale_at = now + kFreshFor;
  }
  if (!entry.lookup.valid() && now >= entry.stale_at) entry.lookup = look_up_elsewhere(address);
  return {.pending = !entry.address && entry.lookup.valid(), .address = entry.address};
}

}  // namespace pagepool
