#include "runtime/event_queue.h"

#include <sys/timerfd.h>

#include <algorithm>
#include <cerrno>

#include "base/check.h"

namespace pagepool {
namespace {

constexpr uint64_t kTimer = UINT64_MAX;
/// A deadline that is passed on as a timeout comes out a little different each time.
constexpr Duration kSlack = 2us;

}  // namespace

EventQueue::EventQueue()
    : epoll_(epoll_create1(EPOLL_CLOEXEC)), timer_(timerfd_create(CLOCK_BOOTTIME, TFD_CLOEXEC)) {
  // Edge-triggered, so that it need not be read.
  epoll_event event{EPOLLIN | EPOLLET, {.u64 = kTimer}};
  if (!epoll_ || !timer_ || epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, timer_.get(), &event) != 0) {
    throw_errno("cannot start an event loop");
  }
}

size_t EventQueue::wait(Duration timeout, std::span<epoll_event> ready) {
  if (timeout <= 0s) return take(0, ready);
  Instant now = clock_now();
  for (const Instant deadline = now + std::min<Duration>(timeout, 1h); now < deadline; now = clock_now()) {
    if (deadline + kSlack < rings_at_ || rings_at_ <= now) {
      const itimerspec setting{.it_value = to_timespec(deadline - now)};
      POOL_CHECK(timerfd_settime(timer_.get(), 0, &setting, nullptr) == 0, "no timer: errno {}", errno);
      rings_at_ = deadline;
    }
    if (const size_t count = take(-1, ready)) return count;
  }
  return 0;
}

size_t EventQueue::take(int timeout_ms, std::span<epoll_event> ready) {
  const int count = epoll_wait(epoll_.get(), ready.data(), static_cast<int>(ready.size()), timeout_ms);
  POOL_CHECK(count >= 0 || errno == EINTR, "epoll_wait failed with errno {}", errno);
  const auto found = ready.first(std::max(count, 0));
  const auto end =
      std::remove_if(found.begin(), found.end(), [](const auto& event) { return event.data.u64 == kTimer; });
  if (end != found.end()) rings_at_ = kNever;
  return end - found.begin();
}

}  // namespace pagepool
