#pragma once

#include <algorithm>
#include <utility>

#include "base/time.h"

namespace pagepool {

/// Adds up a link's stalls: the long silences while its other end owes an answer that needs no work.
///
/// It does not time round trips, because a server that is only busy has long ones too. That server goes on
/// answering, whereas one that is stopped, or whose packets wait to be sent again, says nothing at all.
class StallGauge {
 public:
  void on_asked(Instant now) {
    if (quiet_since_ == kNever) quiet_since_ = now;
  }

  /// Any message will do. A silence counts once it is as long as `least`.
  void on_heard(Instant now, Duration least) {
    if (quiet_since_ == kNever) return;
    count(now, least);
    quiet_since_ = now;
  }

  /// Nothing more is owed, or it can no longer come.
  void on_settled() { quiet_since_ = kNever; }

  /// The silence so far may have been our own.
  void excuse(Instant now) {
    if (quiet_since_ != kNever) quiet_since_ = now;
  }

  /// Since the last call, including a stall that is still going on.
  [[nodiscard]] Duration take(Instant now, Duration least) {
    if (quiet_since_ != kNever) count(now, least);
    return std::exchange(stalled_, {});
  }

 private:
  void count(Instant now, Duration least) {
    if (now - quiet_since_ < least) return;
    stalled_ += now - std::max(quiet_since_, counted_to_);
    counted_to_ = now;
  }

  Instant quiet_since_ = kNever;
  Instant counted_to_ = Instant::min();
  Duration stalled_{};
};

}  // namespace pagepool
