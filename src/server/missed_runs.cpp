#include "server/missed_runs.h"

namespace pagepool {

void MissedRuns::take(ViewPart part, const RangeMap<Placement>& known) {
  // After an eviction most runs name only the shard's earlier id. All that it would do with those is redirect
  // clients, and they can ask the directory.
  std::erase_if(part.runs, [&](const Run& run) {
    const auto* held = known.first_from(run.range.first);
    return !run.placement.has_copy_on(part.self) && !run.placement.lineage.names(part.self) &&
           (held == nullptr || !held->range.overlaps(run.range));
  });
  has_parts_ = has_parts_ || !part.keys.empty();
  compare(part.keys, part.runs, known);
}

void MissedRuns::take(const View& complete, const RangeMap<Placement>& known) {
  if (!has_parts_) compare(kEverything, complete.runs, known);
}

void MissedRuns::compare(Range keys, std::span<const Run> runs, const RangeMap<Placement>& known) {
  gone_.erase(keys);
  changed_.erase(keys);
  RangeMap<bool> listed;
  for (const Run& run : runs) {
    listed.assign(run.range, true);
    const auto* same = known.find(run.range.first);
    if (same == nullptr || !same->range.covers(run.range) || same->value != run.placement)
      changed_.assign(run.range, run.placement);
  }
  known.for_each(keys, [&](Range range, const Placement& /*placement*/) {
    for (const Range gap : listed.gaps(range)) gone_.assign(gap, true);
  });
}

}  // namespace pagepool
