#include "directory/table/dropped_regions.h"

#include <algorithm>

namespace pagepool {

void DroppedRegions::add(const DroppedRegion& dropped) {
  if (dropped.replaces != 0) {
    const auto replaced = std::ranges::find(records_, dropped.replaces, &DroppedRegion::id);
    if (replaced != records_.end()) records_.erase(replaced);
  }
  records_.emplace_back(dropped).replaces = 0;  // Or loading a snapshot would search for each.
}

void DroppedRegions::forget(const std::string& name) {
  std::erase_if(records_, [&](const DroppedRegion& dropped) { return dropped.name == name; });
}

void DroppedRegions::roll_back_to(const std::string& name) {
  const DroppedRegion* last = last_named(name);
  if (last == nullptr) return;
  std::erase_if(records_, [restored = *last](const DroppedRegion& dropped) {
    return dropped.name == restored.name ||
           (restored.id < dropped.id && dropped.id <= restored.newest_region &&
            std::ranges::find_first_of(dropped.jobs, restored.jobs) != dropped.jobs.end());
  });
}

const DroppedRegion* DroppedRegions::last_named(const std::string& name) const {
  const auto last = std::ranges::find(records_.rbegin(), records_.rend(), name, &DroppedRegion::name);
  return last != records_.rend() ? &*last : nullptr;
}

}  // namespace pagepool
