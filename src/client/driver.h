#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>
#include <vector>

#include "client/fork_guard.h"
#include "pagepool/pagepool.hpp"
#include "runtime/loop.h"

namespace pagepool {

/// A thread inside a call that waits.
struct Waiter {
  enum class Kind : uint8_t {
    kCall,  ///< Runs no completions: the program may hold a lock that they take.
    kFlush,
    kPoll,
    kBackground,
  };

  Kind kind = Kind::kCall;
  std::condition_variable roused;
};

/// The requests of one submit(), which share a Completion.
class Submission {
 public:
  /// Under the lock, before a group of completions runs.
  virtual void before_completion() = 0;
  /// Outside the lock. A Context runs one completion at a time.
  virtual void complete(Request& request) noexcept = 0;
  /// Under the lock, once the whole group has run.
  virtual void after_completion() = 0;

 protected:
  ~Submission() = default;
};

/// Decides which thread does a Context's I/O and runs its completions.
///
/// One mutex guards the loop and every client on it. At most one thread, the leader, waits for the sockets,
/// and it lets go of the mutex while it does. Other waiting threads follow: they sleep until their call is
/// done or the lead is free. The background thread leads only when the program's threads have stopped doing
/// so.
class Context::Impl {
 public:
  using Lock = std::unique_lock<std::mutex>;

  Impl();
  ~Impl();
  Impl(const Impl&) = delete;
  Impl& operator=(const Impl&) = delete;

  [[nodiscard]] const ForkGuard& guard() const { return guard_; }
  /// Whether this thread is running a Completion, of any Context.
  [[nodiscard]] static bool in_completion();
  /// Throws Error(invalid) after fork() and inside a Completion.
  void check_may_wait() const;

  [[nodiscard]] Lock lock() { return Lock(mutex_); }
  size_t poll(Duration timeout);

  // The rest needs the lock.

  [[nodiscard]] Loop& loop() { return loop_; }
  /// Gives touched clients their turn and sends what they have queued.
  void settle();
  /// Leads or follows until `done()`. Whoever makes that true must rouse() the waiter.
  template <typename Done>
  void wait(Lock& lock, Waiter& waiter, Done done) {
    settle();
    if (done()) return;
    do {
      take_turn(lock, waiter, kNever);
    } while (!done());
    hand_over();
  }
  void rouse(Waiter& waiter);

  /// `count` asynchronous requests have started. Sends them, unless more are about to join them.
  void on_submitted(size_t count, Instant now);
  void on_finished(Submission& submission, Request& request) { finished_.push_back({&submission, &request}); }

 private:
  struct Finished {
    Submission* submission;
    Request* request;
  };

  size_t take_turn(Lock& lock, Waiter& waiter, Instant until);
  void lead(Lock& lock, Waiter& waiter, Instant until);
  void follow(Lock& lock, Waiter& waiter, Instant until);
  void hand_over();
  [[nodiscard]] bool can_complete() const { return !finished_.empty() && !completing_; }
  [[nodiscard]] bool is_polled(Instant now) const;
  void rouse_completers();
  size_t run_completions(Lock& lock);
  void run_in_background();

  ForkGuard guard_;
  std::mutex mutex_;
  Loop loop_;
  Loop::Events events_;  ///< The leader's.
  Waiter* leader_ = nullptr;
  std::vector<Waiter*> followers_;
  Instant next_settle_ = kNever;
  Instant leader_wakes_ = kNever;
  bool unsent_ = false;

  size_t asynchronous_ = 0;  ///< Submitted, and not yet taken to be completed.
  std::vector<Finished> finished_;
  std::vector<Finished> running_;  ///< Belongs to the thread that has set `completing_`.
  bool completing_ = false;

  Instant called_at_{};  ///< When one of the program's threads last led or followed.
  Instant polled_at_{};
  bool parked_ = false;  ///< The background thread sleeps with no timeout.
  bool stopping_ = false;
  Waiter background_{Waiter::Kind::kBackground};
  std::thread thread_;
};

/// The least used of the few contexts that the process shares.
[[nodiscard]] std::shared_ptr<Context> shared_context();

}  // namespace pagepool
