// Brings buckets up to date with the log. Whoever needs that does it, and nobody waits long for anybody.
#pragma once

#include <absl/functional/function_ref.h>

#include "client/table/storage.h"

namespace pagepool::hashing {

/// A header, and the marks as they were after it was read.
struct Merged {
  /// Whether the partition's buckets have the header's batches and depth.
  [[nodiscard]] bool has(uint64_t partition) const {
    if (header.batches == header.earlier_batches) return true;
    return marks[partition].batches >= header.batches && marks[partition].depth >= header.depth();
  }

  SeenHeader header;
  std::vector<Mark> marks;
};

/// Gives the `wanted` partitions every batch that `header` counts. Returns that header or a later one, whose
/// depth they have too.
[[nodiscard]] Merged catch_up(const Storage& storage, SeenHeader header,
                              absl::FunctionRef<bool(uint64_t partition)> wanted);

/// Merges everything, and tries to end the phase of `header`, which is kMerging or kSealing.
void try_to_end_round(const Storage& storage, const SeenHeader& header);

}  // namespace pagepool::hashing
