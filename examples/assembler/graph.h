#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "bucket.h"
#include "memory.h"

namespace pagepool::assembler {

/// The de Bruijn graph of the k-mers that were seen often enough to trust. It is the finished table itself,
/// read a line at a time, so any number of workers can walk it without a copy of their own.
class Graph {
 public:
  Graph(Memory& table, const Job& job, uint32_t min_count)
      : table_(table), job_(job), min_count_(min_count) {}

  /// The k-mer after each of `from`, where that step is the only one both forwards and backwards.
  /// These steps join the k-mers into paths and circles, and no k-mer is in two of them.
  [[nodiscard]] std::vector<std::optional<Strand>> steps(std::span<const Strand> from);
  /// The bases from each of `starts` on, to the end of its path or once around its circle.
  [[nodiscard]] std::vector<std::string> walks(std::span<const Strand> starts);

 private:
  /// The look-up of the four k-mers that can follow one.
  struct Search {
    std::array<Kmer, 4> wanted;
    std::array<uint32_t, 4> counts;
    Home home;
  };

  void add_search(Strand from);
  void run_searches();
  [[nodiscard]] std::optional<uint64_t> only_base(const Search& search) const;

  Memory& table_;
  Job job_;
  uint32_t min_count_;
  // Kept between calls, which are many and small at the end of a long walk.
  std::vector<Search> searches_;
  std::vector<Line> lines_;
  std::vector<Request> reads_;
};

}  // namespace pagepool::assembler
