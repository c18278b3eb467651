#include "directory/table/marks.h"

#include <algorithm>

namespace pagepool {

// An image that no shard believes cannot get rid of the marks that would give it away.
void Marks::take(const Mark& mark) {
  all_.push_back({mark.index, mark.hash});
  while (all_.size() > kMost || (all_.size() > kKept && all_[kKept].index <= mark.vouched)) all_.pop_front();
}

std::deque<Mark>::const_iterator Marks::first_after(uint64_t index) const {
  return std::ranges::upper_bound(all_, index, {}, &Mark::index);
}

bool Marks::agree_with(Position position) const {
  if (position.mark == 0) return true;
  const auto later = first_after(position.index);
  return later == all_.begin() ? all_.size() >= kKept : std::prev(later)->hash == position.mark;
}

std::vector<uint32_t> Marks::earlier_from(uint64_t index) const {
  std::vector<uint32_t> hashes;
  for (auto later = std::max(first_after(index), all_.begin() + (all_.empty() ? 0 : 1)); later != all_.end();
       ++later)
    hashes.push_back(std::prev(later)->hash);
  return hashes;
}

}  // namespace pagepool
