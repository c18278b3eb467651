// The log holds the batches of one round. The next round uses its pages again, so a task that was slow must
// neither overwrite a newer batch nor take it for the one that it wanted.
#pragma once

#include <optional>

#include "client/table/storage.h"

namespace pagepool::hashing {

/// Partitions `first` up to `end`.
struct Partitions {
  uint64_t first = 0;
  uint64_t end = 0;
};

/// The records that one batch has for some partitions.
struct Slice {
  uint64_t batch = 0;
  uint64_t offset = 0;  ///< In the log.
  uint64_t size = 0;
  Form form{};
};

/// Writes whole pages that were reserved at `address`. False if their round has closed.
[[nodiscard]] bool write_batch(const Storage& storage, const Area& log, BatchAddress address, Bytes batch);

/// The slices of the batches that follow number `after`, leaving out empty ones. Nothing if the round has
/// ended.
[[nodiscard]] std::optional<std::vector<Slice>> find_slices(const Storage& storage, const Header& header,
                                                            Partitions partitions, uint64_t after);

/// Reads them end to end. False if the round has ended.
[[nodiscard]] bool read_slices(const Storage& storage, const Header& header, std::span<const Slice> slices,
                               MutableBytes into);

}  // namespace pagepool::hashing
