#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.h"

namespace pagepool {

/// Limits the attempts that await an answer on one link, once some have timed out there.
///
/// A call that times out frees its place, but the node still has to work through it. Without a limit, an
/// overloaded node ends up answering only calls that have already ended.
class AccessWindow {
 public:
  [[nodiscard]] bool is_full() const { return awaited_ >= limit_; }
  [[nodiscard]] uint32_t awaited() const { return awaited_; }

  void on_sent() { ++awaited_; }

  /// `span` is the time that the call was given. The limit steers the node's queue well short of it: waiting
  /// for the next timeout would waste a whole queue of work each time.
  void on_answered(Instant sent, Duration span, Instant now) {
    if (limit_ != kUnlimited) {
      if (now - sent > span / 4) {
        halve(sent, now);
      } else if (now - sent < span / 16 || sent >= std::max(grown_at_, halved_at_)) {
        // An answer in between adds one for each round trip. The delay may be the path's and no queue's, and
        // the limit would then stay for ever where an outage left it.
        grown_at_ = now;
        if (++limit_ > kAmple) limit_ = kUnlimited;
      }
    }
    --awaited_;
  }

  void on_given_up(bool overdue, Instant sent, Instant now) {
    if (overdue) halve(sent, now);
    --awaited_;
  }

 private:
  static constexpr uint32_t kAmple = 1024;
  static constexpr uint32_t kUnlimited = UINT32_MAX;

  /// Attempts that were under way together count as one sign of overload.
  void halve(Instant sent, Instant now) {
    if (sent < halved_at_) return;
    limit_ = std::max(std::min(limit_, awaited_) / 2, 1U);
    halved_at_ = now;
  }

  uint32_t awaited_ = 0;
  uint32_t limit_ = kUnlimited;
  Instant halved_at_ = Instant::min();
  Instant grown_at_ = Instant::min();
};

}  // namespace pagepool
