#pragma once

#include <algorithm>
#include <vector>

#include "base/time.h"

namespace pagepool {

/// Tells from probes whether there is a queue at this server, on its link or in front of its shards.
///
/// A probe is a round trip to a partner on the link that replicated writes take, and its delay is what it
/// takes beyond that partner's shortest. A queue here delays the probes to every partner, while a queue
/// there, or noise, delays only some. So a round is judged by the delay that three probes in four reach.
class DelayGauge {
 public:
  void on_probe(Duration round_trip, Duration shortest, Duration wait);
  [[nodiscard]] size_t probes() const { return delays_.size(); }
  /// Takes the probes since the last call as one round. `yielding` if copies are being cut.
  void end_round(Instant now, bool yielding);

  [[nodiscard]] Duration delay() const { return delay_; }
  /// What two rounds in a row have had. A partner that wakes from a pause answers many old probes at once.
  [[nodiscard]] Duration lasting_delay() const { return std::min(delay_, earlier_delay_); }
  /// The delay that copies do not cause. It rises only when cutting them has not removed a delay, or a queue
  /// that grew slowly enough would become usual.
  [[nodiscard]] Duration usual_delay() const { return std::min(least_, earlier_least_); }
  /// A round trip to a typical partner when there is no queue.
  [[nodiscard]] Duration calm_round_trip() const {
    return shortest_ + (only_threads_are_full() ? Duration{} : usual_delay());
  }
  [[nodiscard]] Duration round_trip() const { return shortest_ + lasting_delay(); }
  /// How much of a round trip may go on waiting for threads. A message may just miss a round of the loop at
  /// each end, and then waits twice as long as the average one.
  [[nodiscard]] Duration thread_delay() const;
  /// How long credit and its chunk may wait for lulls, at both ends together.
  [[nodiscard]] Duration wait_for_lulls() const;
  /// Whether threads are saturated, and the wait for them explains the whole round trip, so that no port is.
  [[nodiscard]] bool only_threads_are_full() const;

 private:
  std::vector<Duration> delays_;
  Duration shortest_{};
  Duration wait_{};
  Duration delay_{};
  Duration earlier_delay_{};
  Duration least_{};
  Duration earlier_least_{};
  Instant turnover_{};
};

}  // namespace pagepool
