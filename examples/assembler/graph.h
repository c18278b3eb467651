#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "kmer.h"

namespace pagepool::assembler {

/// The de Bruijn graph of the k-mers that were seen often enough to trust.
class Graph {
 public:
  explicit Graph(unsigned k) : k_(k) {}

  void add(Kmer canonical, uint32_t count);
  /// The paths without a fork that have at least `min_length` bases, longest first. It uses the graph up.
  std::vector<std::string> contigs(size_t min_length) &&;

 private:
  struct Node {
    uint32_t count = 0;
    bool used = false;
  };

  [[nodiscard]] std::optional<Strand> successor(Strand from) const;
  void extend(Strand from, std::string& contig);

  unsigned k_;
  std::vector<Kmer> seeds_;  ///< In the order of add(), because a hash map's order differs from run to run.
  absl::flat_hash_map<Kmer, Node> nodes_;
};

}  // namespace pagepool::assembler
