#include "server/missed_runs.h"

namespace pagepool {

void MissedRuns::take(ViewPart part, const LocalRuns& known) {
  list(part.keys, part.runs);
  // After an eviction most runs name only the shard's earlier id. All that it would do with those is redirect
  // clients, and they can ask the directory. But its retained copy must hear of adopted writes.
  std::erase_if(part.runs, [&](const Run& run) {
    return !run.placement.has_copy_on(part.self) && !run.placement.lineage.names(part.self) &&
           run.placement.lineage.adopted_writes.empty() && !known.has_any_in(run.range);
  });
  has_parts_ = has_parts_ || !part.keys.empty();
  compare(part.keys, part.runs, known);
}

void MissedRuns::take(const View& complete, const LocalRuns& known) {
  if (has_parts_) return;
  list(kEverything, complete.runs);
  compare(kEverything, complete.runs, known);
}

void MissedRuns::list(Range keys, std::span<const Run> runs) {
  if (!keys.empty()) unlisted_.assign(keys, true);
  for (const Run& run : runs) unlisted_.erase(run.range);
}

void MissedRuns::compare(Range keys, std::span<const Run> runs, const LocalRuns& known) {
  gone_.erase(keys);
  changed_.erase(keys);
  for (const Run& run : runs) {
    const auto* same = known.find(run.range.first);
    if (same == nullptr || !same->range.covers(run.range) || same->value != run.placement)
      changed_.assign(run.range, run.placement);
  }
  unlisted_.for_each(keys, [&](Range gap, bool /*in*/) {
    if (known.has_any_in(gap)) gone_.assign(gap, true);
  });
}

}  // namespace pagepool
