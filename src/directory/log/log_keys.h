#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>

namespace pagepool {

/// Where the log's keys are in etcd, as far as this directory has read or written them. A key is named by the
/// index that its changes follow.
class LogKeys {
 public:
  /// The next key of the log, or the last again if this directory tried to write that and another did.
  void add(uint64_t index) {
    if (known_.empty() || known_.back() != index) known_.push_back(index);
  }
  /// Nothing is left below `index`.
  void forget_below(uint64_t index);
  /// Forgets the first keys below `limit`, `most` at most, and returns the index below which they lie.
  [[nodiscard]] uint64_t take_first(size_t most, uint64_t limit);
  [[nodiscard]] size_t count_from(uint64_t index) const;

 private:
  uint64_t oldest_ = 0;         ///< Between this and the first of `known_`, any index may have a key.
  std::deque<uint64_t> known_;  ///< All from its first on.
};

}  // namespace pagepool
