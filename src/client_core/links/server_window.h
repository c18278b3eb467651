#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "base/time.h"

namespace pagepool {

/// Limits one machine's attempts that cross one server's port, whichever shard they are for, and whether it
/// is their primary or their backup.
///
/// A slow attempt may have waited at its other server. So the port's queue is the least that the last few
/// attempts and renewals met.
class ServerWindow {
 public:
  [[nodiscard]] bool is_open(Instant now) const { return under_way_ < limit_ && now >= paused_until_; }
  /// Unless an attempt ends first.
  [[nodiscard]] Instant opens() const { return under_way_ < limit_ ? paused_until_ : kNever; }

  void on_sent() { ++under_way_; }
  void on_ended(Instant sent, bool is_answered, Instant now) {
    if (is_answered || now - sent > kTarget) on_round_trip(sent, now);
    --under_way_;
    if (limit_ >= 1) return;
    // With a quarter of an attempt, one is under way for a quarter of the time.
    const auto pause = std::chrono::duration_cast<Duration>(kTarget * (1 / limit_ - 1));
    paused_until_ = now + pause / 2 + pause * (now.time_since_epoch() / 1us % 256) / 256;
  }

  void on_round_trip(Instant sent, Instant now) {
    shortest_ = std::min(shortest_, now - sent);
    queued_.at(samples_++ % queued_.size()) = now - sent - shortest_;
    const Duration queue = std::ranges::min(queued_);
    const double used = std::max(under_way_, 1.0);
    if (queue <= kTarget) {
      const double step = (queue <= kTarget / 4 ? 1 : 0.1 / std::max(limit_, 1.0)) * std::min(limit_, 1.0);
      limit_ = std::min(limit_ + step, std::max(limit_, kHeadroom * used));
    } else if (sent > cut_) {
      cut_ = now;
      limit_ = std::max(std::min(limit_, used) * std::max(0.5, 1.0 * kTarget / queue), kLeast);
    }
  }

  Instant next_question = Instant::min();  ///< About a stall.

 private:
  static constexpr Duration kTarget = 20ms;
  static constexpr double kHeadroom = 4;
  static constexpr double kLeast = 1.0 / 32;

  double limit_ = kHeadroom;
  double under_way_ = 0;
  std::array<Duration, 3> queued_{};
  uint64_t samples_ = 0;
  Duration shortest_ = Duration::max();
  Instant cut_ = Instant::min();
  Instant paused_until_ = Instant::min();
};

}  // namespace pagepool
