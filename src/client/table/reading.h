// Look-ups and scans. Each first merges the partitions that it needs, as far as `header` counts.
#pragma once

#include "client/table/storage.h"

namespace pagepool::hashing {

void look_up(const Storage& storage, SeenHeader header, Bytes keys, MutableBytes values,
             std::span<bool> found);

/// `part` is from 0.
void scan(const Storage& storage, SeenHeader header, uint64_t part, uint64_t parts,
          const std::function<void(const HashTable::Entries&)>& visit);

}  // namespace pagepool::hashing
