#include "directory/table/retirees.h"

#include "directory/table/takeover_scope.h"

namespace pagepool {

void Retirees::take(const Retiree& retiree) {
  const bool has_room = listed_.size() < kMost;
  uint64_t& latest = has_room ? by_name_[retiree.name] : mark_.unnamed;
  latest = std::max(latest, retiree.index);
  if (has_room) listed_[retiree.id] = retiree;
}

void Retirees::take(const RetirementMark& mark) {
  is_marked_ = true;
  mark_ = mark;
  absl::erase_if(by_name_, [&](const auto& entry) { return entry.second <= mark.stopped; });
  absl::erase_if(listed_, [&](const auto& entry) {
    return entry.second.index <= mark.stopped && !std::ranges::binary_search(mark.writing, entry.first);
  });
}

void Retirees::describe(const std::function<void(const Change&)>& yield) const {
  for (const auto& [id, retiree] : listed_) yield(retiree);
  if (is_marked_) yield(mark_);
}

uint64_t Retirees::index_for(const std::string& name) const {
  uint64_t index = mark_.unnamed;
  for (auto at = by_name_.lower_bound(name); at != by_name_.end() && takeover_covers(name, at->first); ++at)
    index = std::max(index, at->second);
  return index;
}

}  // namespace pagepool
