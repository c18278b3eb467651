#include "directory/log/log_keys.h"

#include <algorithm>

namespace pagepool {

void LogKeys::forget_below(uint64_t index) {
  oldest_ = std::max(oldest_, index);
  known_.erase(known_.begin(), std::ranges::lower_bound(known_, oldest_));
}

uint64_t LogKeys::take_first(size_t most, uint64_t limit) {
  const uint64_t unknown = (known_.empty() ? std::max(limit, oldest_) : known_.front()) - oldest_;
  uint64_t end = limit;
  if (unknown >= most) {
    end = oldest_ + most;
  } else if (most - unknown < known_.size()) {
    end = known_[most - unknown];
  }
  end = std::min(end, limit);
  forget_below(end);
  return end;
}

size_t LogKeys::count_from(uint64_t index) const {
  return known_.end() - std::ranges::lower_bound(known_, index);
}

}  // namespace pagepool
