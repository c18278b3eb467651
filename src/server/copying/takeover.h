#pragma once

#include <absl/container/btree_map.h>

#include "protocol/directory_messages.h"
#include "server/copying/transfers.h"
#include "server/links/directory_link.h"
#include "server/replication/backup.h"

namespace pagepool {

/// What a shard must wait for, after it becomes a run's primary, before it shows the pages to anybody.
class Takeover {
 public:
  Takeover(ShardContext& context, DirectoryLink& directory, const Callers& callers, const Backup& backup,
           Transfers& transfers)
      : context_(context), directory_(directory), callers_(callers), backup_(backup), transfers_(transfers) {}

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
  /// Whether it is withheld, and has no backup with room for it.
  [[nodiscard]] bool is_stranded(PageKey key) const {
    const auto found = unsettled_.find(key);
    return found != unsettled_.end() && found->second.is_stranded();
  }
  /// The start of `range`, up to its first withheld page.
  [[nodiscard]] Range until_withheld(Range range) const {
    if (const auto* contested = contested_.first_from(range.first))
      range.end = std::min(range.end, contested->range.first);
    if (const auto unsettled = unsettled_.lower_bound(range.first); unsettled != unsettled_.end())
      range.end = std::min(range.end, unsettled->first);
    return range;
  }
  /// By region, those that are stranded.
  [[nodiscard]] std::vector<WithheldPages> stranded() const;

 private:
  /// A page with a write that may be on this shard alone.
  struct Unsettled {
    uint64_t write = 0;              ///< Its id, or zero if it is not the former replica's.
    std::shared_ptr<Transfer> copy;  ///< To the incoming backup.
    bool is_refused = false;         ///< That backup is full.

    [[nodiscard]] bool is_stranded() const { return !copy || is_refused; }
  };

  /// Whether the page can no longer be rebuilt without this shard's copy, and so cannot go back.
  [[nodiscard]] bool is_indispensable(PageKey key) const;
  [[nodiscard]] bool is_adopted(PageKey key, const Unsettled& page) const;
  void ask_to_adopt();

  ShardContext& context_;
  DirectoryLink& directory_;
  const Callers& callers_;
  const Backup& backup_;
  Transfers& transfers_;
  RangeMap<bool> contested_;
  Instant contested_until_{};
  absl::btree_map<PageKey, Unsettled> unsettled_;
  Instant ask_at_{};
};

}  // namespace pagepool
