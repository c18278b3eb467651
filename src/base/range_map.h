#pragma once

#include <absl/container/btree_map.h>

#include <algorithm>
#include <cstdint>
#include <utility>
#include <vector>

#include "base/turn_work.h"

namespace pagepool {

/// The keys from `first` up to, and not including, `end`.
struct Range {
  uint64_t first = 0;
  uint64_t end = 0;

  [[nodiscard]] uint64_t size() const { return end - first; }
  [[nodiscard]] bool empty() const { return first >= end; }
  [[nodiscard]] bool contains(uint64_t key) const { return first <= key && key < end; }
  [[nodiscard]] bool covers(Range other) const { return first <= other.first && other.end <= end; }
  [[nodiscard]] Range clipped_to(Range other) const {
    return {std::max(first, other.first), std::min(end, other.end)};
  }
  [[nodiscard]] bool overlaps(Range other) const { return !clipped_to(other).empty(); }
  bool operator==(const Range&) const = default;
};

inline constexpr Range kEverything{0, UINT64_MAX};

/// Maps disjoint ranges to values. Neighbours with equal values are stored as one entry.
/// Any change invalidates pointers to entries.
template <typename Value>
class RangeMap {
 public:
  struct Entry {
    Range range;
    Value value;
  };

  [[nodiscard]] const Entry* find(uint64_t key) const {
    const auto it = by_end_.upper_bound(key);
    return it != by_end_.end() && it->second.range.first <= key ? &it->second : nullptr;
  }

  /// The entry that holds `key`, or else the next one.
  [[nodiscard]] const Entry* first_from(uint64_t key) const {
    const auto it = by_end_.upper_bound(key);
    return it != by_end_.end() ? &it->second : nullptr;
  }

  /// The last entry that ends by `key`.
  [[nodiscard]] const Entry* last_before(uint64_t key) const {
    const auto it = by_end_.upper_bound(key);
    return it != by_end_.begin() ? &std::prev(it)->second : nullptr;
  }

  /// Calls `visit(range, value)` in key order for each entry, clipped to `within`. It must not change the
  /// map.
  template <typename Visit>
  void for_each(Range within, Visit&& visit) const {
    if (within.empty()) return;
    for (auto it = by_end_.upper_bound(within.first);
         it != by_end_.end() && it->second.range.first < within.end; ++it) {
      count_work();
      visit(it->second.range.clipped_to(within), it->second.value);
    }
  }

  /// Copies of the entries, clipped to `within`, for a caller that changes the map as it goes.
  [[nodiscard]] std::vector<Entry> entries(Range within) const {
    std::vector<Entry> found;
    for_each(within, [&](Range range, const Value& value) { found.push_back({range, value}); });
    return found;
  }

  /// The parts of `within` that have no value.
  [[nodiscard]] std::vector<Range> gaps(Range within) const {
    std::vector<Range> found;
    for_each(within, [&](Range range, const Value& /*value*/) {
      if (within.first < range.first) found.push_back({within.first, range.first});
      within.first = range.end;
    });
    if (!within.empty()) found.push_back(within);
    return found;
  }

  void assign(Range range, Value value) {
    if (range.empty()) return;
    erase(range);
    if (auto left = by_end_.find(range.first); left != by_end_.end() && left->second.value == value) {
      range.first = left->second.range.first;
      by_end_.erase(left);
    }
    auto right = by_end_.upper_bound(range.end);
    if (right != by_end_.end() && right->second.range.first == range.end && right->second.value == value) {
      right->second.range.first = range.first;
    } else {
      by_end_.emplace(range.end, Entry{range, std::move(value)});
    }
  }

  void erase(Range range) {
    if (range.empty()) return;
    if (const Entry* cut = find(range.first); cut != nullptr && cut->range.first < range.first) {
      Entry head{{cut->range.first, range.first}, cut->value};
      by_end_.emplace(range.first, std::move(head));
    }
    auto it = by_end_.upper_bound(range.first);
    while (it != by_end_.end() && it->first <= range.end) it = by_end_.erase(it);
    if (it != by_end_.end()) it->second.range.first = std::max(it->second.range.first, range.end);
  }

  [[nodiscard]] size_t size() const { return by_end_.size(); }
  [[nodiscard]] bool empty() const { return by_end_.empty(); }

 private:
  absl::btree_map<uint64_t, Entry> by_end_;
};

}  // namespace pagepool
