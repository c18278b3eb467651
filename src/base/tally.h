// Keeps counts of keys in step with ranges that come in and go out.
#pragma once

#include "base/range_map.h"

namespace pagepool {

inline void tally(bool in, uint64_t& total, Range range) {
  total = in ? total + range.size() : total - range.size();
}

/// A total of zero is not listed.
template <typename Key>
void tally(bool in, absl::btree_map<Key, uint64_t>& totals, Key key, Range range) {
  uint64_t& total = totals[key];
  tally(in, total, range);
  if (total == 0) totals.erase(key);
}

}  // namespace pagepool
