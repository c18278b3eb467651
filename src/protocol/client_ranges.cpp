#include "protocol/client_ranges.h"

namespace pagepool {

void append_ids(std::vector<Range>& all, Range ids) {
  if (!all.empty() && all.back().end == ids.first) {
    all.back().end = ids.end;
  } else if (!ids.empty()) {
    all.push_back(ids);
  }
}

PackedIds pack_ids(std::span<const Range> all) {
  PackedIds packed;
  packed.reserve(2 * all.size());
  for (uint64_t end = 0; const Range ids : all) {
    packed.push_back(ids.first - std::exchange(end, ids.end));
    packed.push_back(ids.size());
  }
  return packed;
}

std::vector<Range> unpack_ids(const PackedIds& packed) {
  std::vector<Range> all;
  all.reserve(packed.size() / 2);
  uint64_t end = 0;
  for (size_t at = 0; at + 1 < packed.size(); at += 2) {
    const uint64_t first = end + packed[at];
    end = first + packed[at + 1];
    append_ids(all, {first, end});
  }
  return all;
}

}  // namespace pagepool
