#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "base/time.h"
#include "server/scheduling/call_pressure.h"

namespace pagepool {

/// How long work waits for a shard's thread.
///
/// A *span* runs from the first message or timer that needs the shard until its next turn. Spans grow alike
/// when accesses keep the shard busy and when something else has its core, and neither is a queue at the
/// port.
class TimeAccount {
 public:
  void on_message(Instant now) { since_ = std::min(since_, now); }
  /// `due` is when the shard had asked for this turn.
  void on_turn(Instant due, Instant now);
  void on_access(const Access& access, Instant now) { pressure_.on_access(access, now); }

  /// All spans so far.
  [[nodiscard]] Duration busy() const { return busy_; }
  /// How long a message that comes at a random moment has lately waited for the shard, on average.
  [[nodiscard]] Duration wait() const { return std::chrono::round<Duration>(wait_); }
  [[nodiscard]] Calls calls(Instant now) const { return pressure_.calls(now); }

 private:
  Instant since_ = kNever;
  Instant last_turn_ = kNever;
  Duration busy_{};
  std::chrono::duration<double> wait_{};
  CallPressure pressure_;
};

}  // namespace pagepool
