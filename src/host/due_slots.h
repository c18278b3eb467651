#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "base/time.h"
#include "host/write_order.h"

namespace pagepool {

/// Finds the slots whose time has come, a block at a time, so that a turn need not look at them all.
///
/// It keeps only the earliest time of each block, so most accesses end without touching it again. That time
/// may then be stale, which costs one needless look at the block.
class DueSlots {
 public:
  static constexpr Slot kBlock = 256;

  void note(Slot slot, Instant due) {
    if (slot / kBlock >= earliest_.size()) earliest_.resize(slot / kBlock + 1, kNever);
    earliest_[slot / kBlock] = std::min(earliest_[slot / kBlock], due);
    wake_ = std::min(wake_, due);
  }

  /// The first slot of a block that is due, whose slots the caller must note again. Blocks take turns.
  [[nodiscard]] std::optional<Slot> take_block(Instant now) {
    if (now < wake_) return std::nullopt;
    Instant wake = kNever;
    for (size_t left = earliest_.size(); left > 0; --left) {
      if (next_ >= earliest_.size()) next_ = 0;
      const Slot block = next_++;
      if (now >= earliest_[block]) {
        earliest_[block] = kNever;
        return block * kBlock;
      }
      wake = std::min(wake, earliest_[block]);
    }
    wake_ = wake;
    return std::nullopt;
  }

  /// No slot is due earlier.
  [[nodiscard]] Instant wake() const { return wake_; }

 private:
  std::vector<Instant> earliest_;
  Slot next_ = 0;
  Instant wake_ = kNever;
};

}  // namespace pagepool
