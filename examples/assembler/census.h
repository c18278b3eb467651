#pragma once

#include <absl/container/flat_hash_set.h>

#include "kmer.h"

namespace pagepool::assembler {

/// Estimates the number of distinct k-mers, from a sample.
class Census {
 public:
  explicit Census(unsigned k) : k_(k) {}

  void operator()(std::string_view bases) {
    for_each_kmer(bases, k_, [&](Strand strand) {
      if (hash(strand.canonical()) % kOneIn == 0) sample_.insert(strand.canonical());
    });
  }
  [[nodiscard]] uint64_t distinct() const { return kOneIn * sample_.size(); }

 private:
  static constexpr uint64_t kOneIn = 256;

  unsigned k_;
  absl::flat_hash_set<Kmer> sample_;
};

}  // namespace pagepool::assembler
