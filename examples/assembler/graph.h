#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "table.h"

namespace pagepool::assembler {

/// The de Bruijn graph of the k-mers that were seen often enough to trust. It is the table itself,
/// so any number of workers can walk it without a copy of their own.
class Graph {
 public:
  Graph(HashTable table, const Job& job, uint32_t min_count)
      : table_(std::move(table)), job_(job), min_count_(min_count) {}

  /// The k-mer after each of `from`, where that step is the only one both forwards and backwards.
  /// These steps join the k-mers into paths and circles, and no k-mer is in two of them.
  [[nodiscard]] std::vector<std::optional<Strand>> steps(std::span<const Strand> from);
  /// As walk_paths().
  [[nodiscard]] std::vector<std::string> walks(std::span<const Strand> starts, size_t longest = SIZE_MAX);
  /// Those that no k-mer follows.
  [[nodiscard]] std::vector<Strand> dead_ends(std::span<const Strand> among);
  /// Whether a k-mer follows each of `ends`, and also follows one that was seen more often.
  [[nodiscard]] std::vector<bool> joins_stronger(std::span<const Strand> ends);

 private:
  /// Gets the counts of the four k-mers that can follow each.
  void look_after(std::span<const Strand> from);
  /// Gets eight for each: those four, and the four that lead to them.
  void look_around(std::span<const Strand> from);
  [[nodiscard]] uint32_t highest(size_t first) const;
  /// Of the four k-mers whose counts begin at `first`.
  [[nodiscard]] std::optional<uint64_t> only_base(size_t first) const;

  HashTable table_;
  Job job_;
  uint32_t min_count_;
  // Kept between calls, which are many and small at the end of a long walk.
  std::vector<Strand> both_ways_;
  std::vector<uint64_t> keys_;
  std::vector<uint32_t> counts_;
};

}  // namespace pagepool::assembler
