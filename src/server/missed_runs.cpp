#include "server/missed_runs.h"

namespace pagepool {

void MissedRuns::compare(Range keys, std::span<const Run> runs, const RangeMap<Placement>& known) {
  has_begun_ = has_begun_ || !keys.empty();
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
