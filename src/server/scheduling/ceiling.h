#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "server/scheduling/traffic.h"

namespace pagepool {

/// Keeps a shard's copies to its part of the operator's rate, in pages a second.
///
/// Pages are paid for before they go, so that many short moves on many shards keep to the rate as well.
/// Copies that were held back, as by a burst of accesses, catch up: gently after a short delay, and at twice
/// the rate after a long one.
class Ceiling {
 public:
  struct Offer {
    uint32_t pages = 0;
    Instant at{};  ///< When they may go.
  };

  /// A shard that had to wait for a lull may make up for `lateness` at once.
  [[nodiscard]] Offer offer(uint32_t wanted, uint64_t rate, Instant now, Duration lateness = {}) {
    const auto pages = static_cast<uint32_t>(std::clamp<uint64_t>(rate / (1s / kLongestChunk), 1, wanted));
    const auto per_second = static_cast<double>(rate);
    rate_ = std::min(rate_, per_second);
    earn_to(now);
    rate_ = per_second;
    earned_ = std::min(earned_, pages + per_second * seconds(kLongestArrears));
    const Duration gap = gap_for(pages, per_second);
    spaced_to_ = std::clamp(spaced_to_, now - gap - std::max(kGrain, lateness), now);
    return {pages, std::max(spaced_to_ + gap, now + time_for(pages - earned_, per_second))};
  }
  void spend(uint32_t pages, uint64_t rate) {
    spaced_to_ += gap_for(pages, static_cast<double>(rate));
    earned_ -= pages;
  }
  /// Time in which the shard has no part of a rate pays for nothing. What it had earned is kept, since it
  /// holds its part at the end of each move, while it waits for the directory and has nothing to send.
  void rest(Instant now) {
    earn_to(now);
    rate_ = 0;
    spaced_to_ = kNever;
  }

 private:
  /// A chunk costs four packets whatever its size, so it may hold this much of the rate.
  static constexpr Duration kLongestChunk = 2ms;
  /// A shard that comes this late may still make up for it at once.
  static constexpr Duration kGrain = 250us;
  /// Arrears are made up over about this long.
  static constexpr Duration kCatchUp = 125ms;
  static constexpr Duration kLongestArrears = 300ms;

  void earn_to(Instant now) { earned_ += rate_ * seconds(now - std::exchange(earned_to_, now)); }
  [[nodiscard]] Duration gap_for(uint32_t pages, double rate) const {
    return time_for(pages, rate + std::clamp(earned_ / seconds(kCatchUp), 0.0, rate));
  }

  double earned_ = 0;  ///< Pages that the rate has allowed, and that have not gone.
  Instant earned_to_{};
  double rate_ = 0;  ///< As it was then.
  Instant spaced_to_ = kNever;
};

}  // namespace pagepool
