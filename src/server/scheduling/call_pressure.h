#pragma once

#include <cstdint>

#include "protocol/client_messages.h"

namespace pagepool {

/// Tells whether a shard's accesses queue for so long that their calls are on the way to failing.
/// Patient calls never press, so no bulk load holds a repair back.
class CallPressure {
 public:
  void on_access(const Access& access, Instant now) {
    pressed_ += access.queued_us > access.patience_us / kPatienceFraction ? 1 : 0;
    if (++accesses_ < kAccessesInRound) return;
    if (pressed_ > kAccessesInRound / 4) until_ = now + kHold;
    accesses_ = pressed_ = 0;
  }

  [[nodiscard]] bool is_on(Instant now) const { return now < until_; }

 private:
  /// 3 ms for a default call. A longer queue outlasts read leases, and then makes work of its own.
  static constexpr uint32_t kPatienceFraction = 16;
  static constexpr uint32_t kAccessesInRound = 32;
  /// Long enough for the queue to go.
  static constexpr Duration kHold = 200ms;

  Instant until_ = Instant::min();
  uint32_t accesses_ = 0;
  uint32_t pressed_ = 0;
};

}  // namespace pagepool
