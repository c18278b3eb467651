#include "server/local_runs.h"

namespace pagepool {

const LocalRuns::Entry* LocalRuns::first_from(PageKey key) const {
  while (const Entry* run = all_.first_from(key)) {
    const auto* forgotten = forgotten_.find(run->range.first);
    if (forgotten == nullptr) return run;
    key = forgotten->range.end;
  }
  return nullptr;
}

const LocalRuns::Entry* LocalRuns::last_before(PageKey key) const {
  while (const Entry* run = all_.last_before(key)) {
    const auto* forgotten = forgotten_.find(run->range.first);
    if (forgotten == nullptr) return run;
    key = forgotten->range.first;
  }
  return nullptr;
}

std::vector<LocalRuns::Entry> LocalRuns::entries(Range within) const {
  std::vector<Entry> found;
  for_each(within, [&](Range range, const Placement& placement) { found.push_back({range, placement}); });
  return found;
}

std::vector<Range> LocalRuns::gaps(Range within) const {
  RangeMap<bool> listed;
  for_each(within, [&](Range range, const Placement& /*placement*/) { listed.assign(range, true); });
  return listed.gaps(within);
}

std::vector<LocalRuns::Entry> LocalRuns::forget(Range range) {
  std::vector<Entry> ends;
  for (const PageKey key : {range.first, range.end - 1}) {
    if (const Entry* run = find(key))
      all_.erase(ends.emplace_back(Entry{run->range.clipped_to(range), run->value}).range);
  }
  forgotten_.assign(range, true);
  return ends;
}

// A neighbour goes too, or a run that is assigned next could be merged with it.
std::vector<LocalRuns::Entry> LocalRuns::take_forgotten(Range range, size_t most) {
  const Range near{range.first - (range.first > 0 ? 1 : 0),
                   range.end + (range.end < kEverything.end ? 1 : 0)};
  std::vector<Entry> taken;
  while (taken.size() < most) {
    const auto* forgotten = forgotten_.first_from(near.first);
    if (forgotten == nullptr || !forgotten->range.overlaps(near)) break;
    const Range part = forgotten->range.clipped_to(near);
    if (const Entry* run = all_.first_from(part.first); run != nullptr && run->range.overlaps(part)) {
      all_.erase(taken.emplace_back(*run).range);
    } else {
      forgotten_.erase(part);
    }
  }
  count_work(taken.size());
  return taken;
}

}  // namespace pagepool
