#pragma once

#include <memory>
#include <vector>

#include "base/time.h"

namespace pagepool {

/// A window for questions that a server's shards send for their copies, and whose answers they await.
///
/// Such messages are small, so a pace in pages does not hold them back. But each is a packet, and a port may
/// be short of those. With only a few unanswered they take what accesses leave, and make no long queue.
class Exchanges {
 public:
  /// Held until the answer comes. Its holder may drop it on any thread.
  using Place = std::shared_ptr<const Instant>;

  /// Null if `most` are taken. One whose answer is late counts only `until` then.
  [[nodiscard]] Place begin(size_t most, Instant now, Instant until) {
    std::erase_if(taken_, [&](const Place& place) { return place.use_count() == 1 || *place <= now; });
    return taken_.size() < most ? taken_.emplace_back(std::make_shared<const Instant>(until)) : nullptr;
  }

 private:
  std::vector<Place> taken_;
};

/// Another shard may give up a place, and wakes nobody.
inline constexpr Duration kLookForPlace = 500us;

}  // namespace pagepool
