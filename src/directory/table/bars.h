#pragma once

#include <absl/container/btree_map.h>

#include <array>
#include <deque>

#include "directory/table/changes.h"

namespace pagepool {

/// The latest Bars of each kind. They keep out clients that come after those they concern have gone.
class Bars {
 public:
  /// For each kind.
  static constexpr std::array<size_t, 3> kMost{262144, 65536, 65536};

  void add(const Bar& bar) {
    auto& [heights, in_order] = kinds_.at(raw(bar.kind));
    heights[bar.key] = bar.height;
    in_order.push_back(bar);
    if (in_order.size() <= kMost.at(raw(bar.kind))) return;
    const auto oldest = heights.find(in_order.front().key);
    if (oldest != heights.end() && oldest->second == in_order.front().height) heights.erase(oldest);
    in_order.pop_front();
  }

  /// Zero if there is none.
  [[nodiscard]] uint64_t height(Bar::Kind kind, uint64_t key) const {
    const auto& heights = kinds_.at(raw(kind)).heights;
    const auto found = heights.find(key);
    return found != heights.end() ? found->second : 0;
  }

  /// Adding these, in order, gives the same Bars again.
  [[nodiscard]] std::deque<Bar> in_order() const {
    std::deque<Bar> all;
    for (const OfKind& kind : kinds_) all.insert(all.end(), kind.in_order.begin(), kind.in_order.end());
    return all;
  }

 private:
  struct OfKind {
    absl::btree_map<uint64_t, uint64_t> heights;
    std::deque<Bar> in_order;
  };

  std::array<OfKind, kMost.size()> kinds_;
};

}  // namespace pagepool
