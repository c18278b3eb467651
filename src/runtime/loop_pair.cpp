#include "runtime/loop_pair.h"

namespace pagepool {
namespace {

// Percentages of a core. Requests that come at random begin to queue above these.
constexpr int kLendBelow = 70;
constexpr int kRecallAbove = 90;

}  // namespace

LoopPair::LoopPair(Member first, Member second, Duration busy_poll)
    : first_{std::move(first), BusyPoller(busy_poll)}, second_{std::move(second), BusyPoller(busy_poll)} {}

bool LoopPair::Side::look(Duration timeout) {
  member.loop.wait(timeout, events);
  return events.count != 0;
}

void LoopPair::Side::turn() {
  const Instant start = clock_now();
  member.loop.dispatch(events);
  events.count = 0;
  until = member.loop.settle();
  load.on_turn(start, clock_now(), member.bulk_work());
}

void LoopPair::Side::serve_alone() {
  poller.wait(until, [&](Duration timeout) {
    if (timeout > 0s) load.on_sleep(clock_now());
    return look(timeout);
  });
  turn();
}

void LoopPair::run_first() {
  while (!stopping_) loan_ == Loan::kNone ? first_.serve_alone() : serve_both();
  first_.member.loop.settle();
}

void LoopPair::run_second() {
  while (!stopping_) load() < kLendBelow ? lend() : second_.serve_alone();
  second_.member.loop.settle();
}

void LoopPair::stop() {
  stopping_ = true;
  recall();
  first_.member.loop.wake();
  second_.member.loop.wake();
}

void LoopPair::serve_both() {
  first_.poller.wait(first_.until, [&](Duration timeout) {
    // A thread can sleep on only one loop.
    if (timeout > 0s) recall();
    const bool found = first_.look(timeout);
    const std::lock_guard lock(mutex_);
    return (loan_ != Loan::kNone && (second_.look({}) || clock_now() >= second_.until)) || found;
  });
  if (first_.events.count != 0 || clock_now() >= first_.until) first_.turn();
  if (load() > kRecallAbove) recall();
  const std::lock_guard lock(mutex_);
  if (loan_ != Loan::kNone && (second_.events.count != 0 || clock_now() >= second_.until)) second_.turn();
}

void LoopPair::recall() {
  const std::lock_guard lock(mutex_);
  if (loan_ != Loan::kLent) return;
  loan_ = Loan::kRecalled;
  recalled_.notify_one();
}

void LoopPair::lend() {
  std::unique_lock lock(mutex_);
  loan_ = Loan::kLent;
  first_.member.loop.wake();
  recalled_.wait(lock, [&] { return loan_ == Loan::kRecalled || stopping_; });
  loan_ = Loan::kNone;
  second_.load.on_sleep(clock_now());
}

}  // namespace pagepool
