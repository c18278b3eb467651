#include "job.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <cmath>
#include <stdexcept>

#include "bucket.h"
#include "kmer.h"

namespace pagepool::assembler {
namespace {

constexpr uint64_t kMagic = 0x31626d6573736170;

struct alignas(kPageSize) Description {
  uint64_t magic = 0;
  Job job;
};

/// An estimate from a sample, four standard deviations on the high side.
double distinct_kmers_at_most(std::string_view bases, unsigned k) {
  constexpr uint64_t kOneIn = 64;
  absl::flat_hash_set<Kmer> sample;
  for_each_kmer(bases, k, [&](Kmer kmer) {
    if (hash(kmer) % kOneIn == 0) sample.insert(kmer);
  });
  const auto size = static_cast<double>(sample.size());
  return kOneIn * (size + 4 * std::sqrt(size) + 16);
}

}  // namespace

Job Job::plan(std::string_view bases, unsigned k, uint64_t chunks) {
  // At this load a full bucket is eight standard deviations away, so the table needs no overflow pages.
  constexpr double kKmersPerBucket = 0.65 * Bucket::kCapacity;
  const uint64_t read_pages = bases.size() / kPageSize + 1;
  chunks = std::clamp<uint64_t>(chunks, 1, kMaxChunks);
  return {.k = k,
          .read_pages = read_pages,
          .chunk_pages = (read_pages + chunks - 1) / chunks,
          .table_pages = static_cast<uint64_t>(distinct_kmers_at_most(bases, k) / kKmersPerBucket) + 1};
}

Job Job::find(Memory& memory) {
  Description description;
  memory.load(0, std::span(&description, 1));
  if (description.magic != kMagic) throw std::runtime_error(memory.region().name + " holds no assembly job");
  return description.job;
}

void Job::start(Memory& memory, std::string bases) const {
  bases.resize(read_pages * kPageSize, kGap);
  memory.store(kFirstReadPage, std::span(bases));
  const Description description{kMagic, *this};
  memory.store(0, std::span(&description, 1));
}

std::string Job::load_chunk(Memory& memory, uint64_t chunk) const {
  const uint64_t first = chunk * chunk_pages;
  // The last k-mers reach into the next chunk's first page.
  std::string bases(std::min(chunk_pages + 1, read_pages - first) * kPageSize, kGap);
  memory.load(kFirstReadPage + first, std::span(bases));
  bases.resize(std::min(bases.size(), chunk_pages * kPageSize + k - 1));
  return bases;
}

}  // namespace pagepool::assembler
