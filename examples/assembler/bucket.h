#pragma once

#include <array>
#include <bitset>
#include <cstdint>
#include <span>

#include "job.h"
#include "kmer.h"

namespace pagepool::assembler {

/// One page of the table: the k-mers that hash to it, in order, with their counts. All zeros is empty.
struct Bucket {
  static constexpr uint32_t kCapacity = 335;

  /// The chunks that the counts include. It changes in the same conditional write as they do, so a worker
  /// that cannot tell whether its write landed only has to look.
  std::bitset<kMaxChunks> chunks;
  uint64_t size = 0;
  std::array<Kmer, kCapacity> kmers{};
  std::array<uint32_t, kCapacity> counts{};

  /// Counts `sorted`, all of the chunk's k-mers that belong here. Throws if they do not fit.
  void add(uint64_t chunk, std::span<const Kmer> sorted);

  [[nodiscard]] Request::Page page() { return std::as_writable_bytes(std::span<Bucket, 1>(this, 1)); }
};

static_assert(sizeof(Bucket) == kPageSize);

}  // namespace pagepool::assembler
