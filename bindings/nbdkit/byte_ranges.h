#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <iterator>
#include <map>

namespace pagepool {

/// A set of bytes that never loses one. To stay within `kMostRanges` it takes in its narrowest gaps.
class ByteRanges {
 public:
  static constexpr size_t kMostRanges = 65536;

  [[nodiscard]] bool overlaps(uint64_t begin, uint64_t end) const {
    const auto range = begins_by_end_.upper_bound(begin);
    return range != begins_by_end_.end() && range->second < end;
  }

  void add(uint64_t begin, uint64_t end) {
    auto range = begins_by_end_.lower_bound(begin);
    while (range != begins_by_end_.end() && range->second <= end) {
      begin = std::min(begin, range->second);
      end = std::max(end, range->first);
      range = begins_by_end_.erase(range);
    }
    begins_by_end_.emplace_hint(range, end, begin);
    if (begins_by_end_.size() <= kMostRanges) return;
    for (uint64_t width = 1; begins_by_end_.size() > kMostRanges / 2; width *= 2) close_gaps(width);
  }

 private:
  void close_gaps(uint64_t width) {
    for (auto range = std::next(begins_by_end_.begin()); range != begins_by_end_.end(); ++range) {
      const auto before = std::prev(range);
      if (range->second - before->first > width) continue;
      range->second = before->second;
      begins_by_end_.erase(before);
    }
  }

  std::map<uint64_t, uint64_t> begins_by_end_;
};

}  // namespace pagepool
