#pragma once

#include <array>
#include <bitset>
#include <cstddef>
#include <cstdint>

#include "job.h"
#include "kmer.h"

namespace pagepool::assembler {

/// What one look-up reads of the table: 64 bytes.
struct Line {
  static constexpr uint32_t kCapacity = 5;

  std::array<Kmer, kCapacity> kmers{};
  std::array<uint32_t, kCapacity> counts{};
  uint32_t size = 0;

  /// If so, a k-mer that is not here may be in the next line.
  [[nodiscard]] bool is_full() const { return size == kCapacity; }
};

/// One page of the table: the k-mers that hash to it, with their counts. All zeros is empty.
struct Bucket {
  static constexpr uint32_t kLines = 63;
  static constexpr uint32_t kCapacity = kLines * Line::kCapacity;

  /// The chunks that the counts include. It changes in the same conditional write as they do, so a worker
  /// that cannot tell whether its write landed only has to look.
  std::bitset<kMaxChunks> chunks;
  std::array<Line, kLines> lines{};

  /// Counts `kmer`, in the first line from `line` on that has it or has room. Throws if there is none.
  void add(Kmer kmer, uint32_t line);

  [[nodiscard]] static uint32_t offset_of(uint32_t line) {
    return offsetof(Bucket, lines) + line * sizeof(Line);
  }
  [[nodiscard]] Request::Page page() { return std::as_writable_bytes(std::span<Bucket, 1>(this, 1)); }
};

static_assert(sizeof(Bucket) == kPageSize);

/// Where the search for a k-mer begins.
struct Home {
  uint64_t bucket = 0;
  uint32_t line = 0;

  /// It depends only on the k-mer's middle, so one look-up finds all four k-mers that can follow another.
  static Home of(Strand strand, const Job& job) {
    const uint64_t hashed = hash(strand.middle(job.k));
    return {((hashed >> 32U) * job.table_pages) >> 32U,
            static_cast<uint32_t>(((hashed & UINT32_MAX) * Bucket::kLines) >> 32U)};
  }
};

}  // namespace pagepool::assembler
