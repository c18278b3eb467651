#pragma once

#include <algorithm>
#include <cstdint>

#include "protocol/client_messages.h"

#include <cstdlib>
namespace pagepool {
inline double knob(const char* n, double d) { const char* v = std::getenv(n); return v ? std::atof(v) : d; }

/// Slows a shard's copies, below their floors if need be, while its accesses queue for so long that calls are
/// about to fail. Patient calls never press on it, so no bulk load holds a repair back.
class CopyBrake {
 public:
  /// Pages a second in each direction. A repair goes on at this pace under any load.
  static inline const double kLeastPace = knob("X_BRAKE", 4000);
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
  static constexpr double kGrowth = 1.05;

  void end_round(Instant now) {
    const bool pressed = pressed_ > accesses_ / 2;
    // A stall presses one round, and is over by the next.
    const double factor = !pressed ? kGrowth : was_pressed_ ? kCut : 1;
    pace_ = std::clamp(pace(now) * factor, kLeastPace, kMostPace);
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
