// Brings buckets up to date with the log. Whoever needs that does it, and nobody waits for anybody.
#pragma once

#include <absl/functional/function_ref.h>

#include "client/table/storage.h"

namespace pagepool::hashing {

/// Gives the `wanted` partitions every batch that `header` counts. Returns that header or a later one, whose
/// depth they have too.
[[nodiscard]] SeenHeader catch_up(const Storage& storage, SeenHeader header,
                                  absl::FunctionRef<bool(uint64_t partition)> wanted);

/// Merges everything, and tries to end the phase of `header`, which is kMerging or kSealing.
void try_to_end_round(const Storage& storage, const SeenHeader& header);

}  // namespace pagepool::hashing
