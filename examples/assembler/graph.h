#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "table.h"

namespace pagepool::assembler {

/// The de Bruijn graph of the k-mers that were seen often enough to trust. It is the finished table itself,
/// so any number of workers can walk it without a copy of their own.
class Graph {
 public:
  Graph(HashTable table, const Job& job, uint32_t min_count)
      : table_(std::move(table)), job_(job), min_count_(min_count) {}

  /// The k-mer after each of `from`, where that step is the only one both forwards and backwards.
  /// These steps join the k-mers into paths and circles, and no k-mer is in two of them.
  [[nodiscard]] std::vector<std::optional<Strand>> steps(std::span<const Strand> from);
  /// The bases from each of `starts` on, to the end of its path or once around its circle.
  [[nodiscard]] std::vector<std::string> walks(std::span<const Strand> starts);

 private:
  /// Of the four k-mers whose counts begin at `first`.
  [[nodiscard]] std::optional<uint64_t> only_base(size_t first) const;

  HashTable table_;
  Job job_;
  uint32_t min_count_;
  // Kept between calls, which are many and small at the end of a long walk.
  std::vector<uint64_t> keys_;
  std::vector<uint32_t> counts_;
};

}  // namespace pagepool::assembler
