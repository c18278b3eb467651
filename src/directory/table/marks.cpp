#include "directory/table/marks.h"

#include <algorithm>

namespace pagepool {

// An image that no shard believes cannot get rid of the marks that would give it away.
void Marks::take(const Mark& mark) {
  all_.push_back({mark.index, mark.hash});
  while (all_.size() > kMost || (all_.size() > kKept && all_[kKept].index <= mark.vouched)) all_.pop_front();
}

void Marks::forget(Range indexes) {
  const auto first = std::ranges::lower_bound(all_, indexes.first, {}, &Mark::index);
  auto end = std::ranges::upper_bound(all_, indexes.end, {}, &Mark::index);
  if (end - first < 2) return;
  --end;  // The position at the end of `indexes` has it.
  if (end->hash == 0) ++end;
  first->hash = 0;
  const bool joins_gap = first != all_.begin() && std::prev(first)->hash == 0;
  all_.erase(joins_gap ? first : first + 1, end);
}

std::deque<Mark>::const_iterator Marks::first_after(uint64_t index) const {
  return std::ranges::upper_bound(all_, index, {}, &Mark::index);
}

bool Marks::agree_with(Position position) const {
  if (position.mark == 0 || is_in_gap(position)) return true;
  const auto later = first_after(position.index);
  return later == all_.begin() ? all_.size() >= kKept : std::prev(later)->hash == position.mark;
}

bool Marks::is_in_gap(Position position) const {
  const auto later = first_after(position.index);
  return later != all_.begin() && std::prev(later)->hash == 0;
}

std::vector<uint32_t> Marks::earlier_from(uint64_t index) const {
  std::vector<uint32_t> hashes;
  for (auto later = std::max(first_after(index), all_.begin() + (all_.empty() ? 0 : 1)); later != all_.end();
       ++later)
    hashes.push_back(std::prev(later)->hash);
  return hashes;
}

}  // namespace pagepool
