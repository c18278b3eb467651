#include "runtime/threads.h"

#include <pthread.h>

#include <csignal>
#include <future>

#include "pagepool/pagepool.hpp"

namespace pagepool {

void allocate_thread_locals() {
  [[maybe_unused]] thread_local volatile int used = 0;
  used = std::uncaught_exceptions();
}

std::thread start_quiet_thread(std::function<void()> work) {
  // A thread inherits its mask, so no signal can reach it before it runs.
  struct Blocked {
    Blocked() {
      sigset_t all;
      sigfillset(&all);
      pthread_sigmask(SIG_SETMASK, &all, &before);
    }
    ~Blocked() { pthread_sigmask(SIG_SETMASK, &before, nullptr); }
    sigset_t before{};
  } const blocked;
  try {
    return std::thread([work = std::move(work)] {
      allocate_thread_locals();
      work();
    });
  } catch (const std::system_error& error) {
    throw Error(Status::unavailable, std::string("cannot start a thread: ") + error.what());
  }
}

void start_detached_thread(std::function<void()> work) {
  // glibc's pthread_detach reads a thread's memory after marking it detached, by when a thread that was
  // ending may have unmapped it. So this one does not begin until the call has returned.
  std::promise<void> detached;
  start_quiet_thread([work = std::move(work), gate = detached.get_future().share()] {
    gate.wait();
    work();
  }).detach();
  detached.set_value();
}

Uncancelled::Uncancelled() { pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, &before_); }

Uncancelled::~Uncancelled() { pthread_setcancelstate(before_, nullptr); }

NoFileSizeSignal::NoFileSizeSignal() {
  sigemptyset(&signal_);
  sigaddset(&signal_, SIGXFSZ);
  pthread_sigmask(SIG_BLOCK, &signal_, &before_);
}

NoFileSizeSignal::~NoFileSizeSignal() {
  if (sigismember(&before_, SIGXFSZ) == 1) return;
  const int error = errno;
  const timespec at_once{};
  sigtimedwait(&signal_, nullptr, &at_once);
  pthread_sigmask(SIG_UNBLOCK, &signal_, nullptr);
  errno = error;
}

}  // namespace pagepool
