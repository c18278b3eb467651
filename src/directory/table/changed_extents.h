#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <tuple>

#include "protocol/ids.h"

namespace pagepool {

/// When each extent last changed. It is not stored, so it goes back only to the snapshot that was read.
class ChangedExtents {
 public:
  /// Nothing is known of the changes up to `index`.
  void begin_at(uint64_t index) { begins_at_ = index; }
  [[nodiscard]] bool goes_back_to(uint64_t index) const { return index != 0 && index >= begins_at_; }

  void on_change(PageKey extent, uint64_t index) {
    in_order_.erase({region_of(extent), std::exchange(latest_[extent], index), extent});
    in_order_.emplace(region_of(extent), index, extent);
  }

  void on_dropped(const Region& region) {
    const Range keys = keys_of(region);
    latest_.erase(latest_.lower_bound(keys.first), latest_.lower_bound(keys.end));
    in_order_.erase(in_order_.lower_bound({region.id, 0, 0}), in_order_.lower_bound({region.id + 1, 0, 0}));
  }

  /// Calls `visit(first_key)` once for each extent of the region that has changed after `index`.
  template <typename Visit>
  void for_each_since(uint32_t region, uint64_t index, Visit&& visit) const {
    for (auto at = in_order_.upper_bound({region, index, UINT64_MAX});
         at != in_order_.end() && std::get<0>(*at) == region; ++at)
      visit(std::get<2>(*at));
  }

 private:
  uint64_t begins_at_ = 0;
  absl::btree_map<PageKey, uint64_t> latest_;
  absl::btree_set<std::tuple<uint32_t, uint64_t, PageKey>> in_order_;  ///< Region, index and extent.
};

}  // namespace pagepool
