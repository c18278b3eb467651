#include "runtime/links/resolver.h"

#include "pagepool/pagepool.hpp"
#include "runtime/threads.h"

namespace pagepool {
namespace {

constexpr Duration kFreshFor = 5s;

/// Not std::async, whose future would make the loop's destructor wait for DNS.
std::future<Resolver::Answer> look_up_elsewhere(const Address& address, std::string& why_not) {
  auto task = std::make_shared<std::packaged_task<Resolver::Answer()>>([address] {
    Resolver::Answer answer;
    answer.address = look_up(address, Lookup::kByName, &answer.why_not);
    answer.found_at = clock_now();
    return answer;
  });
  auto result = task->get_future();
  try {
    start_detached_thread([task] { (*task)(); });
  } catch (const Error&) {
    why_not = "this process cannot start a thread to resolve the hostname";
    return {};
  }
  return result;
}

}  // namespace

Resolver::Answer Resolver::resolve(const Address& address, Instant now) {
  if (auto numeric = look_up(address, Lookup::kNumeric)) return {.address = numeric};
  Entry& entry = entries_[{address.hostname, address.port}];
  if (entry.lookup.valid() && entry.lookup.wait_for(0s) == std::future_status::ready) {
    Answer found = entry.lookup.get();
    if (found.address) entry.address = found.address;
    entry.why_not = std::move(found.why_not);
    entry.stale_at = found.found_at + kFreshFor;
  }
  if (!entry.lookup.valid() && now >= entry.stale_at)
    entry.lookup = look_up_elsewhere(address, entry.why_not);
  return {
      .pending = !entry.address && entry.lookup.valid(), .address = entry.address, .why_not = entry.why_not};
}

}  // namespace pagepool
