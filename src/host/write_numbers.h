#pragma once

#include <absl/container/btree_set.h>

#include <cstdint>

#include "protocol/host_messages.h"

namespace pagepool {

/// Hands out the numbers of writes, and knows which are under way. Nodes keep a record of every write from
/// the floor up, so this also bounds how many those are.
class WriteNumbers {
 public:
  /// A write that this many have overtaken is a straggler. It is listed by itself, and the floor passes it.
  static constexpr uint64_t kStraggling = uint64_t{1} << 16U;
  static constexpr size_t kMostStragglers = 4096;
  static constexpr uint64_t kMostAboveFloor = uint64_t{1} << 20U;

  /// If so, new writes wait until some old ones have ended.
  [[nodiscard]] bool is_exhausted() const { return next_ - floor() >= kMostAboveFloor; }

  [[nodiscard]] uint64_t take() {
    recent_.insert(recent_.end(), next_);
    pass_stragglers();
    return next_++;
  }
  /// A write in doubt is under way again.
  void resume(uint64_t sequence) { listed_.insert(sequence); }
  void end(uint64_t sequence) {
    if (recent_.erase(sequence) == 0) listed_.erase(sequence);
    pass_stragglers();
  }

  /// Its `open` may go past the floor, and lacks the writes in doubt that are not under way.
  [[nodiscard]] Confirmation under_way() const {
    return {.floor = floor(), .open = {listed_.begin(), listed_.end()}};
  }

 private:
  [[nodiscard]] uint64_t floor() const { return recent_.empty() ? next_ : *recent_.begin(); }

  void pass_stragglers() {
    while (next_ - floor() > kStraggling && listed_.size() < kMostStragglers) {
      listed_.insert(recent_.extract(recent_.begin()));
    }
  }

  uint64_t next_ = 1;
  absl::btree_set<uint64_t> recent_;
  absl::btree_set<uint64_t> listed_;  ///< Stragglers and reruns, which do not hold the floor down.
};

}  // namespace pagepool
