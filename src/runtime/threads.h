#pragma once

#include <csignal>
#include <functional>
#include <thread>

namespace pagepool {

/// Runs `work` on a new thread that takes none of the program's signals.
[[nodiscard]] std::thread start_quiet_thread(std::function<void()> work);

/// The same, for a thread that nobody joins.
void start_detached_thread(std::function<void()> work);

/// Holds off pthread_cancel() while it lives. Unwinding out of a call would leave its requests with the loop.
class Uncancelled {
 public:
  Uncancelled();
  ~Uncancelled();
  Uncancelled(const Uncancelled&) = delete;
  Uncancelled& operator=(const Uncancelled&) = delete;

 private:
  int before_ = 0;
};

/// In a library that was loaded with dlopen(), a thread's variables are allocated when it first uses them,
/// and the process is ended if that fails. Those of exceptions would be first used to throw std::bad_alloc.
void allocate_thread_locals();

/// While it lives, a file that passes this process's limit on size gives this thread EFBIG, and no signal.
class NoFileSizeSignal {
 public:
  NoFileSizeSignal();
  ~NoFileSizeSignal();
  NoFileSizeSignal(const NoFileSizeSignal&) = delete;
  NoFileSizeSignal& operator=(const NoFileSizeSignal&) = delete;

 private:
  sigset_t signal_{};
  sigset_t before_{};
};

}  // namespace pagepool
