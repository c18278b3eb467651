#include "runtime/work_share.h"

#include <sched.h>

#include "runtime/system.h"

namespace pagepool {
namespace {

/// Far longer than a round, so that only a member which is full or asleep stops counting as a helper.
constexpr Duration kLately = 2ms;
/// A helper that takes longer has lost its core, perhaps to the member that waits for it.
constexpr Duration kLongJob = 100us;

}  // namespace

// A claim comes first, since it keeps the board from being used again.
bool WorkShare::Board::do_next() {
  size_t left = unclaimed.load(std::memory_order_relaxed);
  while (left > 0 && !unclaimed.compare_exchange_weak(left, left - 1, std::memory_order_acquire)) {
  }
  if (left == 0) return false;
  (*job)(count - left);
  unfinished.fetch_sub(1, std::memory_order_release);
  return true;
}

bool WorkShare::has_helper(size_t member, Instant now) const {
  for (size_t other = 0; other < boards_.size(); ++other) {
    if (other != member && now < boards_[other].spare_until.load(std::memory_order_relaxed)) return true;
  }
  return false;
}

void WorkShare::run(size_t member, size_t count, Job job) {
  if (count == 0) return;
  if (count == 1) return job(0);
  Board& board = boards_[member];
  board.job = &job;
  board.count = count;
  board.unfinished.store(count - 1, std::memory_order_relaxed);
  board.unclaimed.store(count - 1, std::memory_order_release);
  job(0);
  while (board.do_next()) {
  }
  for (const Instant late = clock_now() + kLongJob; board.unfinished.load(std::memory_order_acquire) > 0;) {
    if (clock_now() > late) sched_yield();
  }
}

void WorkShare::help(size_t member, Instant now) {
  // Seldom, since the others read it in each round.
  if (std::atomic<Instant>& until = boards_[member].spare_until;
      until.load(std::memory_order_relaxed) < now + kLately / 2)
    until.store(now + kLately, std::memory_order_relaxed);
  for (size_t step = 1; step < boards_.size(); ++step) {
    if (boards_[(member + step) % boards_.size()].do_next()) return;
  }
}

}  // namespace pagepool
