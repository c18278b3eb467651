// A cancelled thread must not end while the library has its requests, which may be on its stack.
#pragma once

#include <atomic>
#include <memory>

#include "client/fork_guard.h"
#include "runtime/threads.h"

namespace pagepool {

/// One thread's calls of submit(), to any client, with those that their completions make.
class Submitter {
 public:
  /// While it lives, what this thread submits counts for `submitter`.
  class Standing {
   public:
    explicit Standing(const std::shared_ptr<Submitter>& submitter);
    ~Standing();
    Standing(const Standing&) = delete;
    Standing& operator=(const Standing&) = delete;
  };

  /// The one that this thread's submit() counts for.
  [[nodiscard]] static const std::shared_ptr<Submitter>& current();

  /// Its thread has been cancelled, so nothing more may start.
  [[nodiscard]] bool is_ending() const { return is_ending_; }
  void on_started() { ++unfinished_; }
  void on_finished() {
    if (--unfinished_ == 0 && is_ending_) unfinished_.notify_all();
  }

 private:
  friend Uncancelled begin_waiting_call();

  ForkGuard guard_;
  std::atomic<uint32_t> unfinished_ = 0;
  std::atomic<bool> is_ending_ = false;
};

/// Begins a call that waits. A thread that has been cancelled ends here, once all that it submitted is
/// complete.
[[nodiscard]] Uncancelled begin_waiting_call();

}  // namespace pagepool
