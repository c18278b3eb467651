#include "runtime/core_sharing.h"

#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <utility>

namespace pagepool {

size_t CoreSharing::cores_needed(Instant now) const {
  double total = 0;
  for (const Thread& thread : threads_) total += now - thread.reported < kCalm ? thread.load : 0;
  return std::min(static_cast<size_t>(total / most_load_) + 1, threads_.size());
}

std::optional<int> CoreSharing::review(size_t thread, const Report& report, Instant now) {
  const std::scoped_lock hold(mutex_);
  Thread& own = threads_[thread];
  own.load += (report.load - own.load) / 4;
  own.reported = now;
  const size_t needed = report.needs_room ? threads_.size() : cores_needed(now);
  if (needed >= cores_ || !needed_at_) {
    cores_ = std::max(cores_, needed);
    needed_at_ = now;
  } else if (now >= *needed_at_ + kCalm) {
    cores_ = needed;
    needed_at_ = now;
  }
  if (cores_ == threads_.size() || !report.polls) return own.home = std::nullopt;
  if (thread >= cores_) {
    own.home.reset();
    return threads_[thread % cores_].home;
  }
  // It stays where the system has put it, which is apart from the pollers of other processes.
  const auto is_here = [&](const Thread& other) { return other.home == report.core; };
  if (!own.home && std::ranges::none_of(threads_, is_here)) own.home = report.core;
  return own.home;
}

void CoreSharer::on_turn(Instant began, Instant ended, bool polls, bool needs_room) {
  worked_ += ended - began;
  if (ended < reported_ + CoreSharing::kPeriod) return;
  const double load = static_cast<double>(std::exchange(worked_, {}).count()) /
                      static_cast<double>((ended - std::exchange(reported_, ended)).count());
  const std::optional<int> core = sharing_.review(thread_, {load, polls, needs_room, sched_getcpu()}, ended);
  if (std::exchange(core_, core) == core) return;
  cpu_set_t cores{};
  if (core) {
    CPU_SET(*core, &cores);
  } else {
    sched_getaffinity(getpid(), sizeof cores, &cores);
  }
  sched_setaffinity(0, sizeof cores, &cores);
}

}  // namespace pagepool
