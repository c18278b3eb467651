#include "bucket.h"

#include <algorithm>
#include <stdexcept>

namespace pagepool::assembler {

void Bucket::add(uint64_t chunk, std::span<const Kmer> sorted) {
  const Bucket old = *this;
  uint64_t taken = 0;
  size = 0;
  const auto append = [this](Kmer kmer, uint64_t count) {
    if (size > 0 && kmers[size - 1] == kmer) count += counts[--size];
    if (size == kCapacity) throw std::runtime_error("a bucket of the k-mer table is full");
    kmers[size] = kmer;
    counts[size++] = static_cast<uint32_t>(std::min<uint64_t>(count, UINT32_MAX));
  };
  for (const Kmer kmer : sorted) {
    for (; taken < old.size && old.kmers[taken] <= kmer; ++taken) append(old.kmers[taken], old.counts[taken]);
    append(kmer, 1);
  }
  for (; taken < old.size; ++taken) append(old.kmers[taken], old.counts[taken]);
  chunks.set(chunk);
}

}  // namespace pagepool::assembler
