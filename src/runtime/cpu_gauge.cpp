#include "runtime/cpu_gauge.h"

#include <algorithm>
#include <cmath>
#include <ctime>
#include <utility>

namespace pagepool {
namespace {

/// Between alarms, on average. They cost a thread that is often awake next to nothing.
constexpr Duration kIdleGap = 50ms;
constexpr Duration kBusyGap = 10ms;
constexpr double kBusy = 0.2;
/// Longer than a sleeping thread takes to wake.
constexpr Duration kLate = 1ms;
constexpr Duration kMemoryOfWork = 250ms;
constexpr double kMemoryOfAlarms = 40;

uint32_t percent(double share) { return static_cast<uint32_t>(std::lround(100 * std::min(share, 1.0))); }

}  // namespace

void CpuGauge::start(CpuClock clock) {
  clock_ = std::move(clock);
  due_ = {};
}

void CpuGauge::sample(Instant began, Instant ended) {
  const Duration cpu_time = clock_();
  const Duration used = cpu_time - std::exchange(cpu_time_, cpu_time);
  const Duration denied = std::max(std::exchange(worked_, {}) - used, Duration{});
  const Duration gap = used_ < kBusy ? kIdleGap : kBusyGap;
  if (const Instant last = std::exchange(sampled_, ended); last != kNever) {
    const double length = seconds(ended - last);
    // One pause, however long, counts for no more than an idle gap.
    const double counted = std::min(length, seconds(kIdleGap));
    const double weight = counted / seconds(kMemoryOfWork);
    used_ += (seconds(used) / length - used_) * weight;
    denied_at_work_ += (seconds(denied) / length - denied_at_work_) * weight;
    denied_asleep_ +=
        ((began - due_ > kLate ? 1 : 0) - denied_asleep_) * counted / (kMemoryOfAlarms * seconds(gap));
  }
  // Random gaps keep step with no period of a quota.
  due_ = ended + gap / 2 + Duration(random_()) % gap;
}

CpuShares CpuGauge::shares() const {
  return {.used = percent(used_), .denied = percent(denied_at_work_ + denied_asleep_)};
}

Duration thread_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

}  // namespace pagepool
