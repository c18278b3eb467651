#include "directory/planning/folder.h"

namespace pagepool::directory {

Folder::Folder(Term& term) : term_(term) {
  term_.table.runs().for_each(kEverything, [&](Range range, const Placement& run) {
    if (range.first != run.extent) changed_.insert(changed_.end(), run.extent);
  });
}

void Folder::run() {
  // Not at every move: a fold sends clients that write to any of the pages back for a new epoch.
  if (!trigger_.fires(term_.now(), term_.settings.grace())) return;
  changed_.merge(term_.take_split_extents());
  const auto& runs = term_.table.runs();
  absl::erase_if(changed_, [&](PageKey key) {
    if (runs.find(key) == nullptr) return true;
    const Range extent = term_.table.extent_of(key);
    // The rest is looked at once it is in use.
    const bool finished = fold(extent) && extent == term_.table.placed_extent_of(key);
    if (runs.find(key)->range.covers(extent)) {
      split_.erase(key);
    } else {
      split_.try_emplace(key, term_.now());
    }
    return finished;
  });
  absl::erase_if(split_,
                 [&](const auto& split) { return !term_.table.regions().contains(region_of(split.first)); });
}

bool Folder::fold(Range extent) {
  const auto runs = term_.table.runs().entries(extent);
  bool finished = true;
  for (size_t first = 0, next = 1; first < runs.size(); first = next++) {
    auto [range, folded] = runs[first];
    for (; next < runs.size() && transition::can_fold(folded, runs[next].value); ++next) {
      folded = transition::fold(std::move(folded), runs[next].value, term_.table.next_epoch());
      range.end = runs[next].range.end;
    }
    if (next == first + 1) continue;
    // Writes would stall until both replicas had heard of the new epoch.
    if (term_.watch.is_ready(folded.primary) && term_.watch.is_ready(folded.backup)) {
      term_.outbox.note("runs_folded");
      term_.put_run(range, std::move(folded));
    } else {
      finished = false;
    }
  }
  return finished;
}

}  // namespace pagepool::directory
