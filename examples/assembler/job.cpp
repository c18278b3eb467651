#include "job.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <cmath>
#include <stdexcept>

#include "bucket.h"
#include "kmer.h"

namespace pagepool::assembler {
namespace {

constexpr uint64_t kMagic = 0x33626d6573736170;
/// Release 0.2.0's description ends before the thresholds.
constexpr uint64_t kShortMagic = 0x32626d6573736170;

struct alignas(kPageSize) Description {
  uint64_t magic = 0;
  Job job;
  /// The id of the region that has an owner. In one that has just been restored, it is that of an earlier
  /// one.
  uint64_t owned_region = 0;
  uint64_t claimant = 0;
};

/// Enough that a full bucket is eight standard deviations away, so the table needs no overflow pages.
/// It goes by a sample of the k-mers' middles, because up to 16 k-mers share one and so share a bucket.
uint64_t table_pages_for(std::string_view bases, unsigned k) {
  constexpr uint64_t kOneIn = 64;
  absl::flat_hash_map<Kmer, absl::flat_hash_set<Kmer>> sample;
  for_each_kmer(bases, k, [&](Strand strand) {
    if (hash(strand.middle(k)) % kOneIn == 0) sample[strand.middle(k)].insert(strand.canonical());
  });
  // One largest group is added, so that a small sample errs on the safe side.
  double kmers = 16;
  double squares = kmers * kmers;
  for (const auto& [middle, group] : sample) {
    kmers += static_cast<double>(group.size());
    squares += static_cast<double>(group.size() * group.size());
  }
  const double most_kmers = kOneIn * (kmers + 4 * std::sqrt(squares));
  // A bucket with a mean load of m has a variance of m * group. This solves m + 8 deviations = capacity.
  const double group = squares / kmers;
  const double load = std::pow(std::sqrt(16 * group + Bucket::kCapacity) - 4 * std::sqrt(group), 2);
  return static_cast<uint64_t>(most_kmers / load) + 1;
}

}  // namespace

Job Job::plan(std::string_view bases, unsigned k, uint64_t chunks) {
  const uint64_t read_pages = bases.size() / kPageSize + 1;
  chunks = std::clamp<uint64_t>(chunks, 1, kMaxChunks);
  return {.k = k,
          .read_pages = read_pages,
          .chunk_pages = (read_pages + chunks - 1) / chunks,
          .table_pages = table_pages_for(bases, k)};
}

Job Job::find(Memory& memory) {
  Description description;
  memory.load(0, std::span(&description, 1));
  if (description.magic == kShortMagic) {
    description.job.thresholds = {0, 0};
    description.job.inputs = {};
  } else if (description.magic != kMagic) {
    throw std::runtime_error(memory.region().name + " holds no assembly job");
  }
  return description.job;
}

bool Job::claim(Memory& memory, uint64_t claimant) {
  for (Description description;;) {
    const auto page = std::as_writable_bytes(std::span<Description, 1>(&description, 1));
    Request read = Request::read(memory.region(), 0, page);
    memory.run({&read, 1});
    if (!read.ok()) continue;
    if (description.owned_region == memory.region().id) return description.claimant == claimant;
    description.owned_region = memory.region().id;
    description.claimant = claimant;
    Request write = Request::write_if(memory.region(), 0, page, read.version);
    memory.run({&write, 1});
  }
}

void Job::start(Memory& memory, std::string bases) const {
  bases.resize(read_pages * kPageSize, kGap);
  memory.store(kFirstReadPage, std::span(bases));
  describe(memory);
}

void Job::describe(Memory& memory) const {
  const Description description{kMagic, *this, memory.region().id};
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
