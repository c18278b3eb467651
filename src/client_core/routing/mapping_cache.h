#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <string_view>

#include "base/range_map.h"
#include "protocol/layout_messages.h"

namespace pagepool {

/// Where the pages of the open regions are, as runs. These are hints: shards check every access.
/// Grants are kept with the link that made them, so they neither split runs here nor outlive it.
class MappingCache {
 public:
  using Entry = RangeMap<Location>::Entry;

  [[nodiscard]] static bool is_valid(const Region& region);
  [[nodiscard]] static bool is_valid(Range range, const Location& location);
  [[nodiscard]] static bool is_valid(const std::vector<LocatedRun>& runs);

  /// Takes the one region of `reply`, and its layout, which is whole or empty. The caller has checked both.
  void open(const RegionReply& reply);
  /// Regions are numbered from 1 as they are first opened. This is the last number.
  [[nodiscard]] uint64_t openings() const { return openings_; }
  /// The open regions with higher numbers, by number.
  [[nodiscard]] absl::btree_map<uint64_t, KnownLayout> opened_after(uint64_t opening) const;
  /// The regions with numbers up to `opening` have had every change up to `position`.
  void on_caught_up(uint64_t opening, Position position);
  [[nodiscard]] bool empty() const { return regions_.empty(); }
  /// The region must be open.
  [[nodiscard]] uint64_t pages_of(uint32_t region) const { return regions_.at(region).region.pages; }
  /// These three do nothing unless the region is open.
  void extend_to(PageKey last);
  void seal(uint32_t region);
  /// A shard has heard of a growth to this size, which may yet be taken back.
  void on_rumoured_size(uint32_t region, uint64_t pages);
  /// For a page past the end and within that size: where a shard last said that it is, if any has.
  [[nodiscard]] std::optional<Location> rumour_of(PageKey key) const;
  [[nodiscard]] bool is_sealed(uint32_t region) const { return sealed_.contains(region); }
  [[nodiscard]] const absl::btree_set<uint32_t>& sealed() const { return sealed_; }
  /// Rises whenever that gains a region.
  [[nodiscard]] uint64_t seals() const { return seals_; }
  /// The region has been dropped.
  void forget(uint32_t region);
  void forget(std::string_view name);
  /// The pages of the regions that it has forgotten since the last call.
  [[nodiscard]] std::vector<Range> take_forgotten() { return std::exchange(forgotten_, {}); }

  /// Keeps `location` for each page of an open region in `range` unless it has one as recent.
  /// Returns whether any page changed.
  bool learn(Range range, const Location& location);

  /// Valid until the next change.
  [[nodiscard]] const Entry* find(PageKey key) const { return locations_.find(key); }
  /// `no_region`, `out_of_range`, or `ok` if the page is in an open region.
  [[nodiscard]] Status check(uint32_t region, uint64_t page) const;
  /// Where to send an access to the page, or why it cannot be sent: as check() says, or `lost`. The location
  /// is empty while none is known.
  [[nodiscard]] std::pair<Status, Location> locate(PageKey key) const {
    const Entry* mapping = find(key);
    if (mapping == nullptr) return {check(region_of(key), page_of(key)), {}};
    return {mapping->value.condition == Condition::kLost ? Status::lost : Status::ok, mapping->value};
  }
  /// Whether the page's mapping is another than the one that had `epoch`.
  [[nodiscard]] bool has_changed(PageKey key, Epoch epoch) const {
    const Entry* mapping = find(key);
    return mapping == nullptr || mapping->value.epoch != epoch;
  }
  [[nodiscard]] size_t runs() const { return locations_.size(); }
  /// Each open region, as the directory would send it but for its layout.
  [[nodiscard]] std::vector<RegionReply> open_regions() const;
  /// The first runs in `range`, as many as one turn may copy.
  [[nodiscard]] std::vector<LocatedRun> first_runs(Range range) const;
  /// Rises whenever those change.
  [[nodiscard]] uint64_t revision() const { return changes_ + seals_; }

 private:
  struct Opened {
    Region region;
    uint64_t opening = 0;
    Position known;  ///< Its mappings have every change up to here.
    uint64_t rumoured_pages = 0;
  };

  absl::btree_map<uint32_t, Opened> regions_;
  uint64_t openings_ = 0;
  std::vector<Range> forgotten_;
  absl::btree_set<uint32_t> sealed_;
  uint64_t seals_ = 0;
  uint64_t changes_ = 0;
  RangeMap<Location> locations_;
  RangeMap<Location> rumours_;
};

}  // namespace pagepool
