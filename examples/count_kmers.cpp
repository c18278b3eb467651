// count_kmers READS... RANK RANKS counts one task's share of the 31-mers. If it dies, run it again.
#include <absl/strings/numbers.h>
#include <fmt/core.h>

#include <iostream>
#include <pagepool/hash_table.hpp>

#include "assembler/kmer.h"
#include "assembler/share.h"

namespace assembler = pagepool::assembler;

int main(int argc, char** argv) try {
  uint32_t rank = 0;
  uint32_t ranks = 0;
  if (argc < 4 || !absl::SimpleAtoi(argv[argc - 2], &rank) || !absl::SimpleAtoi(argv[argc - 1], &ranks) ||
      rank >= ranks)
    throw std::invalid_argument("give READS... RANK RANKS, with a RANK from 0 that is below RANKS");

  const auto [share, all] = assembler::Share::read({argv + 1, argv + argc - 2}, rank, ranks);
  const std::string input = fmt::format("the 31-mers of {}", all);
  auto writer = pagepool::HashTable::create("kmers", input, {.writers = ranks}).writer(rank);
  const uint64_t stored = writer.position();
  std::vector<uint64_t> kmers;
  for (uint64_t i = 0; i < share.size(); ++i) {
    const uint64_t position = 4 * (i * ranks + rank) + 2;  // The read's line in plain FASTQ.
    if (position <= stored) continue;
    kmers.clear();
    assembler::for_each_kmer(share[i], 31,
                             [&](assembler::Strand kmer) { kmers.push_back(kmer.canonical()); });
    writer.add(kmers, position);
  }
  writer.finish();
} catch (const std::exception& error) {
  std::cerr << "count_kmers: " << error.what() << '\n';
  return 1;
}
