#pragma once

#include "directory/term/term.h"

namespace pagepool::directory {

/// Has every node stop serving one region, and tells when none can serve it any more, so that it may be
/// dropped.
///
/// This comes before the drop because only the region's runs say which evicted nodes could still serve it.
/// The table does not record the closing, so a region that is not dropped after all opens again, under this
/// leader or the next.
class RegionCloser {
 public:
  /// `asked` is when the call to drop the region came.
  RegionCloser(Term& term, Region region, Instant asked);

  [[nodiscard]] const Region& region() const { return region_; }
  /// Whether every access that begins from now on will be refused.
  [[nodiscard]] bool is_closed();
  /// Whether the nodes have had the time to answer or be evicted.
  [[nodiscard]] bool is_overdue() const { return term_.now() >= deadline_; }
  /// Lets the nodes serve the region again, if it still exists.
  void end() { term_.views.set_closed_region(0); }

 private:
  [[nodiscard]] bool awaits_evicted_nodes() const;

  Term& term_;
  Region region_;
  Instant deadline_;
  uint64_t index_ = 0;  ///< Every View from this index on names the region as closed.
  uint64_t node_changes_ = 0;
  Instant nodes_changed_{};
};

}  // namespace pagepool::directory
