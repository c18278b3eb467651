#pragma once

#include <atomic>
#include <condition_variable>
#include <latch>
#include <mutex>
#include <optional>
#include <thread>
#include <vector>

#include "client/burst.h"
#include "client/fork_guard.h"
#include "client/ring_poller.h"
#include "client/submitter.h"
#include "pagepool/pagepool.hpp"
#include "runtime/loop.h"
#include "runtime/threads.h"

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

  std::shared_ptr<Submitter> submitter;

 protected:
  ~Submission() = default;
};

/// A client, as its Context sees it.
class Interruptible {
 public:
  /// Under the lock. They end as at their timeouts.
  virtual void end_accesses_of(std::thread::id thread) = 0;
  /// Under the lock, once the Context has failed. Finishes submitted requests while
  /// Context::Impl::has_room().
  virtual void fail_submitted() = 0;

 protected:
  ~Interruptible() = default;
};

/// Decides which thread does a Context's I/O and runs its completions.
///
/// One mutex guards the loop and every client on it. At most one thread, the leader, waits for the sockets,
/// and it lets go of the mutex while it does. Other waiting threads follow: they sleep until their call is
/// done or the lead is free. The background thread leads only when the program's threads have stopped doing
/// so.
///
/// If memory runs out inside the loop or a client's core, the Context has *failed*. What was interrupted may
/// be half changed, so it is never run again, and to the pool its clients look paused. Their calls end
/// without it, and without taking any memory. The cores are leaked. The loop has only standard containers,
/// which are still fit to be destroyed, so its sockets and buffers go with the Context.
class Context::Impl {
 public:
  std::optional<Ancestry> ancestry;  ///< Set before it has a client.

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

  /// Whether this thread has an InterruptCheck, and whether that has said to stop.
  [[nodiscard]] static bool is_interruptible();
  [[nodiscard]] static bool is_interrupted();
  static void throw_if_interrupted();
  /// For a call that waits with no lock held. Throws Error(interrupted).
  static void sleep_for(Duration span);

  [[nodiscard]] bool has_failed() const { return failed_; }
  /// Whether the Completion of one of these requests is running.
  [[nodiscard]] bool is_completing_any_of(std::span<const Request> batch) const;

  [[nodiscard]] Lock lock() { return Lock(mutex_); }
  size_t poll(Duration timeout);

  // The rest needs the lock.

  /// Whatever changes the loop or a client's core goes through here. False if the Context has failed.
  template <typename Work>
  bool attempt(Work work) {
    if (failed_) return false;
    try {
      work();
    } catch (const std::bad_alloc&) {
      fail();
    }
    return !failed_;
  }
  [[nodiscard]] Loop& loop() { return *loop_; }
  [[nodiscard]] RingPoller& poller() { return poller_; }
  void add_client(Interruptible& client) { clients_.push_back(&client); }
  void remove_client(Interruptible& client) { std::erase(clients_, &client); }
  /// Gives touched clients their turn and sends what they have queued.
  void settle();
  /// Leads or follows until `done()`. Whoever makes that true must rouse() the waiter.
  template <typename Done>
  void wait(Lock& lock, Waiter& waiter, Done done) {
    settle();
    if (done()) return;
    do {
      check_for_interrupt(lock);
      if (!done()) take_turn(lock, waiter, next_interrupt_check());
    } while (!done());
    hand_over();
  }
  void rouse(Waiter& waiter);
  /// Lets the loop read and answer what has come, in the middle of long work. It may let go of the lock.
  void give_turn(Lock& lock);

  /// `count` asynchronous requests have started. Sends them, unless more are about to join them.
  void on_submitted(size_t count, Instant now);
  void on_finished(Submission& submission, Request& request) { finished_.push_back({&submission, &request}); }
  /// Whether on_finished() needs no memory. It is true again after each group of completions.
  [[nodiscard]] bool has_room() const { return finished_.size() < finished_.capacity(); }

 private:
  struct Finished {
    Submission* submission;
    Request* request;
  };

  // interrupts.cpp
  [[nodiscard]] static Instant next_interrupt_check();
  static void ask_program(InterruptCheck& check);
  /// Asks this thread's InterruptCheck if that is due, and ends the thread's accesses once it says so.
  void check_for_interrupt(Lock& lock);

  void fail();
  size_t take_turn(Lock& lock, Waiter& waiter, Instant until);
  void lead(Lock& lock, Waiter& waiter, Instant until);
  void follow(Lock& lock, Waiter& waiter, Instant until);
  void hand_over();
  [[nodiscard]] bool can_complete() const { return !finished_.empty() && !completing_; }
  [[nodiscard]] bool is_polled(Instant now) const;
  void rouse_completers();
  size_t run_completions(Lock& lock);
  void turn_between_completions(Lock& lock);
  void run_in_background();

  ForkGuard guard_;
  std::mutex mutex_;
  std::atomic<bool> failed_ = false;
  std::unique_ptr<Loop> loop_ = std::make_unique<Loop>();
  RingPoller poller_{*loop_};
  std::vector<Interruptible*> clients_;
  Loop::Events events_;  ///< The leader's.
  Waiter* leader_ = nullptr;
  std::vector<Waiter*> followers_;
  Instant next_settle_ = kNever;
  Instant leader_wakes_ = kNever;
  bool unsent_ = false;
  Burst burst_;

  size_t asynchronous_ = 0;  ///< Submitted, and not yet taken to be completed.
  std::vector<Finished> finished_;
  std::vector<Finished> running_;  ///< Belongs to the thread that has set `completing_`.
  bool completing_ = false;
  /// The same, but false as soon as that thread wants the lock back.
  std::atomic<bool> runs_programs_code_ = false;
  std::atomic<const Request*> being_completed_ = nullptr;

  Instant called_at_{};  ///< When one of the program's threads last led or followed.
  Instant polled_at_{};
  bool parked_ = false;  ///< The background thread sleeps with no timeout.
  bool stopping_ = false;
  Waiter background_{Waiter::Kind::kBackground};
  std::latch has_heap_{1};
  std::thread thread_;
};

inline constexpr const char* kOutOfMemory =
    "this process ran out of memory inside the library, which ended this client. Only a new one can go on";

}  // namespace pagepool
