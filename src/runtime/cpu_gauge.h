#pragma once

#include <functional>
#include <random>

#include "base/time.h"
#include "protocol/cpu_shares.h"

namespace pagepool {

/// Measures how much of its time a loop's thread is denied, whether it has work or not.
///
/// While it works, that is the time which its CPU clock lacks. This is exact, so it is quickly believed.
/// While it sleeps, that is the share of alarms, at uneven times, for which it wakes late. Those take longer
/// to add up.
class CpuGauge {
 public:
  using CpuClock = std::function<Duration()>;

  /// Until then it measures nothing, and costs no wake-ups.
  void start(CpuClock clock);
  /// The loop must take a turn by then.
  [[nodiscard]] Instant due() const { return due_; }
  void on_turn(Instant began, Instant ended) {
    worked_ += ended - began;
    if (ended >= due_) sample(began, ended);
  }
  [[nodiscard]] CpuShares shares() const;

 private:
  void sample(Instant began, Instant ended);

  CpuClock clock_;
  Instant due_ = kNever;
  Instant sampled_ = kNever;
  Duration cpu_time_{};
  Duration worked_{};
  std::minstd_rand random_;  // NOLINT(cert-msc32-c,cert-msc51-cpp): any seed will do.
  double used_ = 0;
  double denied_at_work_ = 0;
  double denied_asleep_ = 0;
};

/// Of the calling thread.
[[nodiscard]] Duration thread_cpu_time();

}  // namespace pagepool
