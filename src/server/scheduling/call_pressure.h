#pragma once

#include <cstdint>

#include "protocol/client_messages.h"

namespace pagepool {

/// What a quarter or more of a shard's calls can bear.
enum class Calls : uint8_t {
  kPatient,
  kShort,    ///< Their timeouts are under a second, so somebody minds their tail.
  kPressed,  ///< They are on the way to failing.
};

/// Tells whether a shard's accesses queue for so long that their calls are on the way to failing.
/// Patient calls never press, so no bulk load holds a repair back.
class CallPressure {
 public:
  void on_access(const Access& access, Instant now) {
    pressed_ += access.queued_us > access.patience_us / kPatienceFraction ? 1 : 0;
    short_ += access.patience_us < kShortPatienceUs ? 1 : 0;
    if (++accesses_ < kAccessesInRound) return;
    if (pressed_ > kAccessesInRound / 4) pressed_until_ = now + kHold;
    if (short_ > kAccessesInRound / 4) short_until_ = now + kHold;
    accesses_ = pressed_ = short_ = 0;
  }

  [[nodiscard]] Calls calls(Instant now) const {
    return now < pressed_until_ ? Calls::kPressed : now < short_until_ ? Calls::kShort : Calls::kPatient;
  }

 private:
  /// 3 ms for a default call. A longer queue outlasts read leases, and then makes work of its own.
  static constexpr uint32_t kPatienceFraction = 16;
  /// An attempt has half of what its call has left.
  static constexpr uint32_t kShortPatienceUs = 450'000;
  static constexpr uint32_t kAccessesInRound = 32;
  /// Long enough for the queue to go.
  static constexpr Duration kHold = 200ms;

  Instant pressed_until_ = Instant::min();
  Instant short_until_ = Instant::min();
  uint32_t accesses_ = 0;
  uint32_t pressed_ = 0;
  uint32_t short_ = 0;
};

}  // namespace pagepool
