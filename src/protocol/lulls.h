// Copies take what accesses leave of a thread. The runtime's loop and the simulator's both follow this rule.
#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.h"

namespace pagepool {

/// Whether a turn may do a step of background work, and why.
enum class Leeway : uint8_t {
  kNone,
  kLull,      ///< Nothing else is ready.
  kReserved,  ///< Other work is ready, and the turn may be in the middle of a round of it.
};

/// No background work that has a reservation gets less of the thread.
inline constexpr double kLeastShare = 1.0 / 32;

/// What a machine's background work has of the thread when lulls do not suffice.
struct ReservedShare {
  double share = 0;     ///< Of the thread's time. Zero if there is no such work.
  Duration patience{};  ///< For how long it waits for a lull before it takes that.
  /// The most that one round of other work earns it, beyond kLeastShare. Rounds grow with their queue, so its
  /// share then falls to what that work can spare.
  Duration most_of_round = Duration::max();
};

struct Background {
  ReservedShare reservation;
  bool is_ready = false;  ///< It wants a turn with leeway.
};

/// For input on a bulk link that no machine expects, and so may be urgent.
inline constexpr ReservedShare kUrgent{1.0 / 3, 200us};

/// The time that a thread owes its background work. Steps in lulls pay it off, so a thread that has enough
/// lulls never makes other work wait for more than one step.
class BackgroundDebt {
 public:
  void begin_round() { earned_in_round_ = {}; }

  /// The thread has done other work for `span`.
  void on_foreground(Duration span, const ReservedShare& reservation) {
    waited_ += span;
    const auto earned_at = [&](double share) {
      return std::chrono::round<Duration>(span * (share / (1 - share)));
    };
    const Duration earned =
        std::min(earned_at(reservation.share),
                 std::max(reservation.most_of_round - earned_in_round_, earned_at(kLeastShare)));
    earned_in_round_ += earned;
    owed_ = std::min(owed_ + earned, kMost);
  }

  /// A step took `span`. What background work cannot use when it has the chance is not kept for it.
  void on_step(Leeway leeway, Duration span, bool has_more) {
    owed_ = std::max(owed_ - span, leeway == Leeway::kLull ? Duration{} : -kMostOverdraft);
    if (!has_more) owed_ = std::min(owed_, Duration{});
    if (owed_ <= 0s) waited_ = {};
  }

  /// Whether the next step goes before other work.
  [[nodiscard]] bool is_due(const ReservedShare& reservation) const {
    return owed_ > 0s && waited_ >= reservation.patience;
  }

 private:
  /// Longer spans are pauses of the thread, which neither kind of work should pay for.
  static constexpr Duration kMost = 5ms;
  static constexpr Duration kMostOverdraft = 250us;

  Duration owed_{};
  Duration earned_in_round_{};
  Duration waited_{};  ///< Since nothing was owed.
};

}  // namespace pagepool
