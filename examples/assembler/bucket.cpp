#include "bucket.h"

#include <stdexcept>

namespace pagepool::assembler {

void Bucket::add(Kmer kmer, uint32_t line) {
  for (uint32_t tried = 0; tried < kLines; ++tried, line = (line + 1) % kLines) {
    Line& here = lines[line];
    uint32_t at = 0;
    while (at < here.size && here.kmers[at] != kmer) ++at;
    if (at == Line::kCapacity) continue;
    if (at == here.size) here.kmers[here.size++] = kmer;
    if (here.counts[at] < UINT32_MAX) ++here.counts[at];
    return;
  }
  throw std::runtime_error("a bucket of the k-mer table is full");
}

}  // namespace pagepool::assembler
