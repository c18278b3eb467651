#pragma once

#include "base/range_map.h"
#include "protocol/placement.h"

namespace pagepool {

/// A shard's runs. One entry of a View can take away thousands, as when a region is dropped. Those are
/// *forgotten*: no lookup finds them from then on, and they are taken out a slice at a time.
class LocalRuns {
 public:
  using Entry = RangeMap<Placement>::Entry;

  // These are as in RangeMap.
  [[nodiscard]] const Entry* find(PageKey key) const {
    return forgotten_.empty() || forgotten_.find(key) == nullptr ? all_.find(key) : nullptr;
  }
  [[nodiscard]] const Entry* first_from(PageKey key) const;
  [[nodiscard]] const Entry* last_before(PageKey key) const;
  template <typename Visit>
  void for_each(Range within, Visit&& visit) const {
    if (forgotten_.empty()) return all_.for_each(within, visit);
    for (const Range part : forgotten_.gaps(within)) all_.for_each(part, visit);
  }
  [[nodiscard]] std::vector<Entry> entries(Range within) const;
  [[nodiscard]] std::vector<Range> gaps(Range within) const;

  [[nodiscard]] bool has_any_in(Range range) const {
    const Entry* run = first_from(range.first);
    return run != nullptr && run->range.overlaps(range);
  }
  /// With those that are forgotten and have yet to be taken out.
  [[nodiscard]] size_t size() const { return all_.size(); }

  /// Returns the parts that it cuts from the runs at the two ends, which are taken out at once.
  [[nodiscard]] std::vector<Entry> forget(Range range);
  [[nodiscard]] bool has_forgotten() const { return !forgotten_.empty(); }
  /// Takes out up to `most` of the forgotten runs that overlap or touch `range`.
  [[nodiscard]] std::vector<Entry> take_forgotten(Range range, size_t most = SIZE_MAX);

  /// These two must follow a take_forgotten() of their whole range.
  void assign(Range range, const Placement& placement) { all_.assign(range, placement); }
  void erase(Range range) { all_.erase(range); }

 private:
  RangeMap<Placement> all_;
  RangeMap<bool> forgotten_;  ///< Each run lies wholly inside this or wholly outside.
};

}  // namespace pagepool
