#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <utility>

#include "base/time.h"

namespace pagepool {

/// The places in line of calls that ran out of time, for the calls that repeat them. If those began at the
/// back, a backlog would be served in random order, and some accesses would wait several times its length.
///
/// A place is kept for at least kSpan, unless there are too many.
template <typename Key, typename Place = uint64_t>
class KeptPlaces {
 public:
  void keep(const Key& key, const Place& place, Instant now) {
    forget_old(now);
    if (newer_.size() < kMost) newer_.try_emplace(key, place);
  }

  /// Each place is given only once.
  [[nodiscard]] std::optional<Place> take(const Key& key, Instant now) {
    forget_old(now);
    for (auto* places : {&older_, &newer_}) {
      if (const auto entry = places->extract(key)) return entry.mapped();
    }
    return std::nullopt;
  }
  [[nodiscard]] bool empty() const { return older_.empty() && newer_.empty(); }

 private:
  static constexpr Duration kSpan = 50ms;
  static constexpr size_t kMost = 16'384;

  void forget_old(Instant now) {
    if (now < began_ + kSpan) return;
    older_ = std::exchange(newer_, {});
    if (now >= began_ + 2 * kSpan) older_ = {};
    began_ = now;
  }

  absl::flat_hash_map<Key, Place> older_;
  absl::flat_hash_map<Key, Place> newer_;
  Instant began_ = Instant::min();  ///< Of `newer_`.
};

}  // namespace pagepool
