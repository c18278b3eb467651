#include "server/view_cells.h"

namespace pagepool {

size_t cells_to_follow(const View& view, const MissedRuns& missed, const MemberNotes* notes) {
  // For its standing, and for the notes that are stored just before those that they replace are erased.
  size_t cells = notes == nullptr ? 3 : 2;
  PageKey end = 0;
  ShardId last = kNoShard;
  const auto count = [&](Range range, const Placement& placement) {
    const bool is_own = placement.has_copy_on(view.self) || placement.lineage.is_partial_backup(view.self);
    const ShardId former = is_own ? placement.lineage.former : kNoShard;
    if (former != kNoShard && (former != last || range.first != end)) ++cells;
    if (notes != nullptr && notes->would_split(range, former)) ++cells;
    end = range.end;
    last = former;
  };
  if (view.complete) {
    missed.changed().for_each(kEverything, count);
  } else {
    for (const Run& run : view.runs) count(run.range, run.placement);
  }
  return cells;
}

}  // namespace pagepool
