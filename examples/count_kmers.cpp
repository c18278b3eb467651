// count_kmers READS RANK RANKS counts one task's share of the 31-mers. If it dies, run it again.
#include <iostream>
#include <pagepool/hash_table.hpp>

#include "assembler/kmer.h"
#include "assembler/sequences.h"

namespace assembler = pagepool::assembler;

int main(int argc, char** argv) try {
  if (argc != 4) throw std::invalid_argument("give READS RANK RANKS");
  const uint32_t rank = std::stoul(argv[2]), ranks = std::stoul(argv[3]);
  auto writer = pagepool::HashTable::create("kmers", {.writers = ranks}).writer(rank);
  std::vector<uint64_t> kmers;
  uint64_t reads = 0;
  assembler::for_each_sequence(argv[1], [&](std::string_view bases) {
    const uint64_t position = 4 * reads + 2;  // The read's line in plain FASTQ.
    if (reads++ % ranks != rank || position <= writer.position()) return;
    kmers.clear();
    assembler::for_each_kmer(bases, 31, [&](assembler::Strand kmer) { kmers.push_back(kmer.canonical()); });
    writer.add(kmers, position);
  });
  writer.flush();
} catch (const std::exception& error) {
  std::cerr << "count_kmers: " << error.what() << '\n';
  return 1;
}
