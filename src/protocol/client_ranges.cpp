#include "protocol/client_ranges.h"

#include "protocol/levels.h"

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

void put_ids(std::span<const Range> all, uint32_t level, std::vector<ClientId>& listed, PackedIds& packed) {
  if (level >= kLevel6) {
    packed = pack_ids(all);
    return;
  }
  for (const Range ids : all) {
    for (uint64_t id = ids.first; id < ids.end; ++id) listed.push_back(ClientId{id});
  }
}

std::vector<Range> unpack_ids(const PackedIds& packed, std::span<const ClientId> listed) {
  std::vector<Range> all;
  all.reserve(packed.size() / 2);
  uint64_t end = 0;
  for (size_t at = 0; at + 1 < packed.size(); at += 2) {
    const uint64_t first = end + packed[at];
    end = first + packed[at + 1];
    append_ids(all, {first, end});
  }
  for (const ClientId client : listed) append_ids(all, ids_of(client));
  return all;
}

}  // namespace pagepool
