#pragma once

#include <absl/container/btree_set.h>

#include <cstdint>
#include <deque>
#include <utility>

#include "protocol/client_messages.h"

namespace pagepool {

/// Hands out the numbers of writes, and knows which are under way. Shards keep a record of every write from
/// the floor up, so this also bounds how many those are.
class WriteNumbers {
 public:
  /// A write that this many have overtaken is a straggler. It is listed by itself, and the floor passes it.
  static constexpr uint64_t kStraggling = uint64_t{1} << 16U;
  static constexpr size_t kMostStragglers = 4096;
  static constexpr uint64_t kMostAboveFloor = uint64_t{1} << 20U;

  /// If so, new writes wait until some old ones have ended.
  [[nodiscard]] bool is_exhausted() const { return next_ - floor_ >= kMostAboveFloor; }

  [[nodiscard]] uint64_t take() {
    recent_.push_back(true);
    ++next_;
    raise_floor();
    return next_ - 1;
  }
  /// A write in doubt is under way again.
  void resume(uint64_t sequence) { listed_.insert(sequence); }
  void end(uint64_t sequence) {
    if (sequence < floor_ || !std::exchange(recent_[sequence - floor_], false)) listed_.erase(sequence);
    raise_floor();
  }

  /// Its `open` may go past the floor, and lacks the writes in doubt that are not under way.
  [[nodiscard]] Confirmation under_way() const {
    return {.floor = floor_, .open = {listed_.begin(), listed_.end()}};
  }

 private:
  void raise_floor() {
    for (; floor_ != next_; ++floor_, recent_.pop_front()) {
      if (!recent_.front()) continue;
      if (next_ - floor_ <= kStraggling || listed_.size() >= kMostStragglers) return;
      listed_.insert(floor_);
    }
  }

  uint64_t floor_ = 1;
  uint64_t next_ = 1;
  std::deque<bool> recent_;           ///< For each number from the floor up, whether it holds the floor down.
  absl::btree_set<uint64_t> listed_;  ///< Stragglers and reruns, which do not hold the floor down.
};

}  // namespace pagepool
