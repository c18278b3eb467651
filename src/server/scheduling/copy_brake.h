#pragma once

#include <algorithm>
#include <cstdint>

#include "protocol/client_messages.h"

namespace pagepool {

/// Slows a shard's copies, below their floors if need be, while its accesses queue for so long that calls are
/// about to fail. Patient calls never press on it, so no bulk load holds a repair back.
class CopyBrake {
 public:
  /// Pages a second in each direction. A repair goes on at this pace under any load.
  static constexpr double kLeastPace = 4'000;
  static constexpr double kMostPace = 600'000;

  void on_access(const Access& access, Instant now) {
    if (now >= began_ + kRound && accesses_ >= kLeastAccesses) end_round(now);
    ++accesses_;
    pressed_ += access.queued_us > access.patience_us / kPatienceFraction ? 1 : 0;
  }

  [[nodiscard]] double pace(Instant now) const { return now < began_ + kIdle ? pace_ : kMostPace; }

 private:
  /// 6 ms for a default call, which is before its allowance is cut.
  static constexpr uint32_t kPatienceFraction = 8;
  static constexpr Duration kRound = 20ms;
  static constexpr uint32_t kLeastAccesses = 16;
  static constexpr Duration kIdle = 1s;
  static constexpr double kCut = 0.4;
  static constexpr double kGrowth = 1.02;
  /// Copies seldom reach the most pace, so cuts from there would be long without effect.
  static constexpr double kMostAfterCut = 12'000;

  void end_round(Instant now) {
    const bool pressed = pressed_ > accesses_ / 2;
    pace_ = pace(now);
    if (!pressed) pace_ = std::min(pace_ * kGrowth, kMostPace);
    // A stall presses one round, and is over by the next.
    if (pressed && was_pressed_) pace_ = std::clamp(pace_ * kCut, kLeastPace, kMostAfterCut);
    was_pressed_ = pressed;
    began_ = now;
    accesses_ = pressed_ = 0;
  }

  double pace_ = kMostPace;
  Instant began_{};  ///< Of this round.
  uint32_t accesses_ = 0;
  uint32_t pressed_ = 0;
  bool was_pressed_ = false;
};

}  // namespace pagepool
