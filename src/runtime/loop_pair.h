#pragma once

#include <atomic>
#include <condition_variable>
#include <functional>
#include <mutex>

#include "runtime/busy_poller.h"
#include "runtime/loop.h"
#include "runtime/loop_load.h"

namespace pagepool {

/// Runs two polling loops on two threads, or on one while one is enough.
///
/// A polling thread takes a whole core however little it finds. So while both loops are lightly loaded, the
/// second thread lends its loop to the first and sleeps. The first calls it back at any sign of a queue, and
/// serves both loops until it has come.
class LoopPair {
 public:
  struct Member {
    Loop& loop;
    /// As in LoopLoad. It is called between the loop's turns.
    std::function<uint64_t()> bulk_work;
  };

  LoopPair(Member first, Member second, Duration busy_poll);

  /// One thread calls each of these. They return after stop(), when the loop has settled once more.
  void run_first();
  void run_second();
  /// Any thread.
  void stop();

 private:
  enum class Loan : uint8_t { kNone, kLent, kRecalled };

  struct Side {
    Member member;
    BusyPoller poller;  ///< Of this side's own thread.
    Loop::Events events;
    Instant until{};
    LoopLoad load;

    [[nodiscard]] bool look(Duration timeout);
    void turn();
    void serve_alone();
  };

  void serve_both();
  void recall();
  void lend();
  [[nodiscard]] int load() const { return first_.load.percent() + second_.load.percent(); }

  Side first_;
  Side second_;
  /// Held to change `loan_`, and by the first thread while it uses the second loop.
  std::mutex mutex_;
  std::condition_variable recalled_;
  std::atomic<Loan> loan_ = Loan::kNone;
  std::atomic<bool> stopping_ = false;
};

}  // namespace pagepool
