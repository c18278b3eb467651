#pragma once

#include <algorithm>

#include "protocol/settings.h"

namespace pagepool {

/// How many pages a transfer to one node may have unconfirmed.
///
/// A chunk waits in the same queues as an access does: this shard's, the network's and the receiver's. So
/// what its round trip takes beyond the shortest one is the delay that accesses see, and the window shrinks
/// with it.
class CopyWindow {
 public:
  [[nodiscard]] uint32_t pages(const Settings& settings) const {
    return std::min(std::max(pages_, kLeastChunks * settings.copy_chunk_pages), settings.copy_window_pages);
  }

  /// How many pages would be confirmed within `span`, or within one round trip if that is longer.
  [[nodiscard]] uint64_t pages_within(Duration span, const Settings& settings) const {
    return pages(settings) *
           static_cast<uint64_t>(std::max<int64_t>(span / std::max<Duration>(usual_, 1us), 1));
  }

  void on_confirmed(Duration round_trip, Instant now, const Settings& settings) {
    // It starts over now and then, so that a route which has become longer is not taken for a queue for ever.
    if (now >= expires_) {
      pages_ = 0;
      shortest_ = round_trip;
      expires_ = now + kMemory;
    }
    shortest_ = std::min(shortest_, round_trip);
    usual_ += (round_trip - usual_) / 8;
    // Long routes jitter in proportion.
    const bool delayed = round_trip > shortest_ + std::max(settings.copy_delay, shortest_);
    const uint32_t step = (settings.copy_chunk_pages + 1) / 2;
    pages_ = delayed ? pages(settings) - std::min(pages(settings), step) : pages(settings) + step;
  }

 private:
  /// The floor that guarantees progress.
  static constexpr uint32_t kLeastChunks = 2;
  static constexpr Duration kMemory = 30s;

  uint32_t pages_ = 0;
  Instant expires_{};
  Duration shortest_{};
  Duration usual_{};
};

}  // namespace pagepool
