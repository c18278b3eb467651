#pragma once

#include "base/range_map.h"
#include "server/links/directory_link.h"

namespace pagepool {

/// The runs with a write that waits until the directory has dropped their `fallback`.
class FallbackRequests {
 public:
  explicit FallbackRequests(DirectoryLink& directory) : directory_(directory) {}

  void ask_to_drop(Range run) {
    if (asked_.gaps(run).empty()) return;
    asked_.assign(run, run.first);
    directory_.send(DropFallback{run});
  }
  /// The placement of `range` has changed.
  void on_change(Range range) { asked_.erase(range); }
  void on_new_directory() {
    asked_.for_each(kEverything, [&](Range run, PageKey /*first*/) { directory_.send(DropFallback{run}); });
  }

 private:
  DirectoryLink& directory_;
  RangeMap<PageKey> asked_;  ///< Each has its first key, so that neighbours stay apart.
};

}  // namespace pagepool
