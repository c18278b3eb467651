#pragma once

#include <sys/epoll.h>

#include <span>

#include "base/time.h"
#include "runtime/system.h"

namespace pagepool {

/// An epoll instance whose waits end to the microsecond, with only the system calls of Linux 4.18.
///
/// The timeout is a timer that stays set between waits. Most waits end long before their deadline, and the
/// next has the same one or a later one, so they need not start and cancel a timer each.
class EventQueue {
 public:
  /// Throws Error if the process is out of descriptors.
  EventQueue();

  /// For epoll_ctl() and poll(). No caller may use UINT64_MAX as an event's data.
  [[nodiscard]] int descriptor() const { return epoll_.get(); }
  /// Fills the start of `ready`, and returns how much of it. One thread at a time may wait.
  [[nodiscard]] size_t wait(Duration timeout, std::span<epoll_event> ready);

 private:
  /// Zero if the wait was interrupted, or only the timer ended it.
  [[nodiscard]] size_t take(int timeout_ms, std::span<epoll_event> ready);

  Descriptor epoll_;
  Descriptor timer_;
  Instant rings_at_ = kNever;
};

}  // namespace pagepool
