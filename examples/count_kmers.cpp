// count_kmers READS.fq RANK RANKS counts one task's share of the 31-mers. If it dies, run it again.
#include <fstream>
#include <pagepool/hash_table.hpp>

int main(int argc, char** argv) {
  if (argc != 4) return 2;
  const uint32_t rank = std::stoul(argv[2]), ranks = std::stoul(argv[3]);
  auto writer = pagepool::HashTable::create("kmers", {.writers = ranks}).writer(rank);
  std::ifstream reads(argv[1]);
  std::string line;
  std::vector<uint64_t> kmers;
  for (uint64_t number = 1; std::getline(reads, line); ++number, kmers.clear()) {
    if (number % 4 != 2 || number / 4 % ranks != rank || number <= writer.position()) continue;
    uint64_t forward = 0, reverse = 0, length = 0;
    for (const char letter : line) {
      const uint64_t base = ((letter >> 1) ^ (letter >> 2)) & 3;  // A, C, G and T give 0 to 3.
      forward = (forward << 2 | base) & (UINT64_MAX >> 2);
      reverse = reverse >> 2 | (3 - base) << 60;
      length = (letter & ~0x20) == "ACGT"[base] ? length + 1 : 0;
      if (length >= 31) kmers.push_back(std::min(forward, reverse));
    }
    writer.add(kmers, number);
  }
  writer.flush();
  return reads.eof() ? 0 : 1;
}
