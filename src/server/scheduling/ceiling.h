#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.h"

namespace pagepool {

/// Keeps a shard's copies to its part of the operator's rate, in pages a second.
///
/// Pages are paid for before they go, so that many short moves on many shards keep to the rate as well.
class Ceiling {
 public:
  struct Offer {
    uint32_t pages = 0;
    Instant at{};  ///< When they are paid for.
  };

  [[nodiscard]] Offer offer(uint32_t wanted, uint64_t rate, Instant now) {
    const auto pages = static_cast<uint32_t>(std::clamp<uint64_t>(rate / (1s / kGrain), 1, wanted));
    const Duration cost = Duration{1s} * pages / rate;
    paid_to_ = std::clamp(paid_to_, now - cost - kGrain, now);
    return {pages, paid_to_ + cost};
  }
  void spend(uint32_t pages, uint64_t rate) { paid_to_ += Duration{1s} * pages / rate; }
  /// Time without copies pays for nothing.
  void rest() { paid_to_ = kNever; }

 private:
  /// The rate is kept over every span of this length.
  static constexpr Duration kGrain = 250us;

  Instant paid_to_ = kNever;
};

}  // namespace pagepool
