#include "cli/memory_holder.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <array>
#include <csignal>

#include "runtime/descriptors.h"
#include "runtime/system.h"

// The sanitizers intercept clone() as if it were a fork, but not under this name.
// NOLINTNEXTLINE(bugprone-reserved-identifier, readability-identifier-naming)
extern "C" int __clone(int (*run)(void*), void* stack, int flags, void* argument, ...);

namespace pagepool {
namespace {

struct Holder {
  int pipe = -1;  ///< Only the server has the other end.
  int highest_descriptor = STDERR_FILENO;
  alignas(16) std::array<std::byte, 64U << 10U> stack{};
};

// It shares the thread-local state of the thread that started it, so it makes nothing but system calls.
// Under no_sanitize alone, Clang still pushes the call on ThreadSanitizer's stack for that thread.
#ifdef __clang__
[[clang::disable_sanitizer_instrumentation]]
#endif
__attribute__((no_sanitize("address", "thread"))) int
hold(void* argument) {
  const auto* holder = static_cast<const Holder*>(argument);
  syscall(SYS_prctl, PR_SET_NAME, "pagepool-memory");
  for (int descriptor = 0; descriptor <= holder->highest_descriptor; ++descriptor) {
    // Unlike close(), this succeeds if it is not open, and so leaves errno alone.
    if (descriptor != holder->pipe) syscall(SYS_dup3, holder->pipe, descriptor, 0);
  }
  char none = 0;
  syscall(SYS_read, holder->pipe, &none, 1);
  return 0;
}

}  // namespace

void start_memory_holder() {
  static Holder holder;
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0) throw_errno("making a pipe");
  const Descriptor read_end(holder.pipe = ends[0]);
  for (const int open : extra_descriptors())
    holder.highest_descriptor = std::max(holder.highest_descriptor, open);

  // A signal to the whole process group or service is meant for the server.
  sigset_t all;
  sigset_t before;
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, &before);
  const int started = __clone(hold, holder.stack.data() + holder.stack.size(), CLONE_VM, &holder);
  pthread_sigmask(SIG_SETMASK, &before, nullptr);
  if (started < 0) throw_errno("starting a process");
}

void reap_earlier_memory_holder() { waitpid(-1, nullptr, WNOHANG | __WALL); }

}  // namespace pagepool
