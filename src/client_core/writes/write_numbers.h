#pragma once

#include <absl/container/btree_set.h>

#include <cstdint>
#include <deque>
#include <utility>

#include "client_core/common/rising_numbers.h"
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

  struct Number {
    uint64_t sequence = 0;
    uint64_t place = 0;  ///< Counts from 1 with no gaps. Zero for a rerun.
  };

  explicit WriteNumbers(RisingNumbers::WallClock clock) : numbers_(std::move(clock)) {}

  /// If so, new writes wait until some old ones have ended.
  [[nodiscard]] bool is_exhausted() const { return next_ - floor_ >= kMostAboveFloor; }

  [[nodiscard]] Number take(Instant now) {
    if (std::exchange(taken_at_, now) != now) numbers_.catch_up();
    const Number number{recent_.emplace_back(numbers_.take()), next_++};
    raise_floor();
    return number;
  }
  /// A write in doubt is under way again.
  void resume(uint64_t sequence) { listed_.insert(sequence); }
  void end(Number number) {
    if (number.place < floor_) {
      listed_.erase(number.sequence);
    } else {
      recent_[number.place - floor_] = 0;
    }
    raise_floor();
  }

  /// Its `open` may go past the floor, and lacks the writes in doubt that are not under way.
  [[nodiscard]] Confirmation under_way() const {
    return {.floor = recent_.empty() ? numbers_.next() : recent_.front(),
            .open = {listed_.begin(), listed_.end()}};
  }

 private:
  void raise_floor() {
    for (; floor_ != next_; ++floor_, recent_.pop_front()) {
      if (recent_.front() == 0) continue;
      if (next_ - floor_ <= kStraggling || listed_.size() >= kMostStragglers) return;
      listed_.insert(recent_.front());
    }
  }

  RisingNumbers numbers_;
  Instant taken_at_{};
  // These two are places.
  uint64_t floor_ = 1;
  uint64_t next_ = 1;
  std::deque<uint64_t> recent_;  ///< The number in each place from the floor up, or zero once it has ended.
  absl::btree_set<uint64_t> listed_;  ///< Stragglers and reruns, which do not hold the floor down.
};

}  // namespace pagepool
