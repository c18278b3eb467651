#pragma once

#include "client/table/log.h"

namespace pagepool::hashing {

/// How many buckets are read or written together.
inline constexpr size_t kBucketsAtOnce = 256;

/// Splits each bucket of these partitions that has `depth`, which is below the header's. None may have less.
/// Any number of tasks may do so at once, and stop at any point.
void split(const Storage& storage, const Header& header, Partitions partitions, uint64_t depth);

}  // namespace pagepool::hashing
