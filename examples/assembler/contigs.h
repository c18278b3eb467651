#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "job.h"
#include "memory.h"
#include "pagepool/hash_table.hpp"

namespace pagepool::assembler {

/// What walks from some of the table's buckets have found.
struct Findings {
  struct Totals {
    uint64_t distinct = 0;  ///< The k-mers in those buckets.
    uint64_t trusted = 0;
    uint64_t walked = 0;  ///< The k-mers on the paths that belong to those buckets, short paths too.
  };

  Totals totals;
  std::vector<std::string> contigs;

  void add(Findings other);
};

/// Walks the paths that have an end in share `part`, from 0, of `parts`. Each path belongs to one of its
/// two ends, so calls that share out the table find each once.
[[nodiscard]] Findings find_paths(const HashTable& table, const Job& job, Thresholds thresholds,
                                  uint64_t part, uint64_t parts);

/// Takes the paths of the whole table, adds the circles, which have no end, and puts the longest first.
[[nodiscard]] std::vector<std::string> complete_contigs(Memory& table, const Job& job, Thresholds thresholds,
                                                        Findings paths);

}  // namespace pagepool::assembler
