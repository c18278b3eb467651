#pragma once

#include <absl/container/btree_map.h>

#include "protocol/directory_messages.h"
#include "server/copying/transfers.h"
#include "server/replication/backup.h"

namespace pagepool {

/// What a shard must wait for, after it becomes a run's primary, before it shows the pages to anybody.
class Takeover {
 public:
  Takeover(ShardContext& context, const Callers& callers, const Backup& backup, Transfers& transfers)
      : context_(context), callers_(callers), backup_(backup), transfers_(transfers) {}

  /// This shard has become primary of `range`. `was_backup` if it took the old primary's writes there.
  void begin(Range range, bool was_backup);
  /// The placement of `range` has changed.
  void on_change(Range range);
  void on_turn();

  /// Whether the old primary may still be serving reads of the page.
  [[nodiscard]] bool is_contested(PageKey key) const {
    return !contested_.empty() && contested_.find(key) != nullptr;
  }
  [[nodiscard]] bool withholds(PageKey key) const {
    return is_contested(key) || (!unsettled_.empty() && unsettled_.contains(key));
  }
  /// The start of `range`, up to its first withheld page.
  [[nodiscard]] Range until_withheld(Range range) const {
    if (const auto* contested = contested_.first_from(range.first))
      range.end = std::min(range.end, contested->range.first);
    if (const auto unsettled = unsettled_.lower_bound(range.first); unsettled != unsettled_.end())
      range.end = std::min(range.end, unsettled->first);
    return range;
  }
  /// By region, those that only another server or the death of the old primary can release.
  [[nodiscard]] std::vector<WithheldPages> stranded() const;

 private:
  /// Whether the page can no longer be rebuilt without this shard's copy, and so cannot go back.
  [[nodiscard]] bool is_indispensable(PageKey key) const;

  ShardContext& context_;
  const Callers& callers_;
  const Backup& backup_;
  Transfers& transfers_;
  RangeMap<bool> contested_;
  Instant contested_until_{};
  /// Pages with a write that may be on this shard alone, each with its copy to the incoming backup.
  absl::btree_map<PageKey, std::shared_ptr<Transfer>> unsettled_;
};

}  // namespace pagepool
