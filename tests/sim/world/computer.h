#pragma once

#include <algorithm>
#include <string>

#include "protocol/clock_id.h"
#include "world/port.h"

namespace pagepool::sim {

/// A clock with its own start and rate, which a hypervisor may stop.
class Clock {
 public:
  Clock(Duration start, uint32_t gain_permille) : offset_(start), rate_permille_(1000 + gain_permille) {}

  [[nodiscard]] Instant read(Time now) const {
    return Instant(offset_ + scaled(std::max(now, stopped_until_)));
  }

  /// A true time, as early as rounding allows, at which the clock shows at least `reading`.
  [[nodiscard]] Time when(Instant reading) const {
    if (reading.time_since_epoch() > kFarAway) return kEndOfTime;
    return (reading.time_since_epoch() - offset_) * 1000 / rate_permille_ + 2ns;
  }

  [[nodiscard]] Time stopped_until() const { return stopped_until_; }

  void stop(Time now, Time until) {
    const Instant reading = read(now);
    stopped_until_ = std::max(stopped_until_, until);
    offset_ = reading.time_since_epoch() - scaled(stopped_until_);
  }

 private:
  static constexpr Duration kFarAway = 24h * 90;

  [[nodiscard]] Duration scaled(Time time) const { return time * rate_permille_ / 1000; }

  Duration offset_;
  int64_t rate_permille_;
  Time stopped_until_{};
};

/// One machine on the network. It outlives the processes that run on it.
struct Computer {
  std::string name;
  Clock clock;
  ClockId clock_id = kSteadyClock;  ///< A steady clock is never stopped.
  Time paused_until{};
  Time off_until{};        ///< Without power, nothing answers packets, not even with a reset.
  Time throttled_until{};  ///< Its processes say that they are denied half of their CPU time.
  Time slow_until{};
  Duration slowness{};      ///< Until then, what it sends or receives may take this much longer.
  uint16_t agent_port = 0;  ///< If it has an agent, its clients dial that and nothing else.
  Port in;
  Port out;
};

}  // namespace pagepool::sim
