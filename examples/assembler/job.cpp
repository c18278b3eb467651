#include "job.h"

#include <algorithm>
#include <stdexcept>

#include "table.h"

namespace pagepool::assembler {
namespace {

constexpr uint64_t kMagic = 0x34626d6573736170;
/// Of release 0.3.0.
constexpr uint64_t kEarlierMagic = 0x33626d6573736170;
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

}  // namespace

Job Job::plan(std::string_view bases, unsigned k, uint64_t chunks) {
  const uint64_t read_pages = bases.size() / kPageSize + 1;
  chunks = std::clamp<uint64_t>(chunks, 1, kMaxChunks);
  return {.k = k, .read_pages = read_pages, .chunk_pages = (read_pages + chunks - 1) / chunks};
}

Job Job::find(Memory& memory) {
  Description description;
  memory.load(0, std::span(&description, 1));
  if (description.magic == kShortMagic) {
    description.job.thresholds = {0, 0};
    description.job.inputs = {};
  } else if (description.magic != kMagic && description.magic != kEarlierMagic) {
    throw std::runtime_error(memory.region().name + " holds no assembly job");
  }
  return description.job;
}

void Job::convert(Memory& memory) {
  Description description;
  memory.load(0, std::span(&description, 1));
  const Job job = find(memory);
  if (description.magic != kMagic) {
    std::string bases(job.read_pages * kPageSize, kGap);
    memory.load(kFirstReadPage, std::span(bases));
    memory.grow(job.pages());
    make_table(memory, job, bases, Tips::kKeep);
  } else if (!adopt_table(memory, job)) {
    return;
  }
  const std::vector<std::byte> zeros(kPageSize);
  memory.store(kQueuePage, std::span(zeros));
  job.describe(memory);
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

void Job::start(Memory& memory, std::string bases, Tips tips) const {
  bases.resize(read_pages * kPageSize, kGap);
  memory.store(kFirstReadPage, std::span(bases));
  make_table(memory, *this, bases, tips);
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
