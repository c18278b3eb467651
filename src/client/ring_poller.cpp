#include "client/ring_poller.h"

#include "runtime/resources.h"

namespace pagepool {
namespace {

/// A guest polls longer than a shard does. A busy agent takes a millisecond or two to come round to each
/// guest, and that is when it can least afford to wake them.
constexpr int kTimesShardsLimit = 8;

/// Time spent polling would then be taken from the program's own work.
bool has_cpu_quota() {
  static const Resources resources = read_resources();
  return resources.cpu_quota < static_cast<double>(resources.cores);
}

}  // namespace

void RingPoller::start(Duration limit) {
  if (poller_ || limit == 0s || has_cpu_quota()) return;
  poller_.emplace(kTimesShardsLimit * limit, Shyness::kOfGuest);
  loop_.keep_rings_awake();
}

void RingPoller::wait(std::unique_lock<std::mutex>& lock, Instant until, bool may_poll,
                      Loop::Events& events) {
  // The lock is held for a look at the rings, since another thread may close their links.
  const auto look = [&](Duration timeout) {
    const bool has_input = stopped_ || loop_.has_ring_input(timeout > 0s);
    lock.unlock();
    loop_.wait(has_input ? 0s : timeout, events);
    return has_input || events.count != 0;
  };
  if (may_poll && poller_ && loop_.has_awake_rings()) {
    lock.unlock();
    poller_->wait(until, [&](Duration timeout) {
      lock.lock();
      return look(timeout);
    });
  } else {
    look(until - clock_now());
  }
  lock.lock();
}

}  // namespace pagepool
