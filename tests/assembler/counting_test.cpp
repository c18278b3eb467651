#include <gtest/gtest.h>

#include <map>
#include <thread>
#include <utility>

#include "examples/assembler/local_memory.h"
#include "examples/assembler/table.h"
#include "examples/assembler/work_queue.h"
#include "examples/assembler/worker.h"
#include "tests/assembler/genome.h"
#include "tests/table/fake_pages.h"

namespace pagepool::assembler {
namespace {

using Counts = std::map<std::string, uint32_t>;

constexpr unsigned kK = 21;

/// Hides the outcome of a third of all requests. Of those some land, some never do, and some land later.
class UnreliableMemory : public Memory {
 public:
  UnreliableMemory(Memory& real, unsigned seed) : real_(real), random_(seed) {}
  ~UnreliableMemory() override { deliver_late_writes(); }

  [[nodiscard]] const Region& region() const override { return real_.region(); }
  void grow(uint64_t pages) override { real_.grow(pages); }
  void seal() override { real_.seal(); }

  void run(std::span<Request> batch) override {
    if (random_() % 3 == 0) deliver_late_writes();
    for (Request& request : batch) {
      const uint64_t fate = random_() % 9;
      if (fate >= 2) real_.run({&request, 1});
      if (fate == 1 && request.operation == Operation::write_if) {
        late_.push_back({request, {request.from, request.from + kPageSize}});
      }
      if (fate <= 2) request.status = Status::lease_expired;
    }
  }

 private:
  void deliver_late_writes() {
    for (auto& [request, bytes] : std::exchange(late_, {})) {
      request.from = bytes.data();
      real_.run({&request, 1});
    }
  }

  Memory& real_;
  std::mt19937 random_;
  std::vector<std::pair<Request, std::vector<std::byte>>> late_;
};

std::string overlapping_reads() {
  const std::string genome = random_genome(5000, 1);
  std::string bases;
  for (size_t at = 0; at < genome.size(); at += 13) bases += genome.substr(at, 100) + kGap;
  // One read that spans several chunks, and a k-mer that is most of its bucket's updates.
  return bases + genome + genome + std::string(300, 'T') + kGap;
}

Counts count_by_letters(const std::string& bases) {
  Counts counts;
  for (size_t at = 0; at + kK <= bases.size(); ++at) {
    const std::string kmer = bases.substr(at, kK);
    if (kmer.find(kGap) == std::string::npos) ++counts[first_strand(kmer)];
  }
  return counts;
}

struct Counting : testing::Test {
  Counting() { job.start(memory, bases); }

  Counts table() {
    Counts counts;
    scan_table(memory, job, [&](Kmer kmer, uint32_t count) { counts[spell(kmer, kK)] += count; });
    return counts;
  }

  const std::string bases = overlapping_reads();
  const Job job = Job::plan(bases, kK, 12);
  LocalMemory memory{job.pages()};
};

TEST_F(Counting, OneWorkerCountsEveryKmerOnce) {
  work(memory);
  EXPECT_EQ(finish_leftovers(memory), 0);
  EXPECT_EQ(table(), count_by_letters(bases));
}

TEST_F(Counting, CountsAreExactWhenWorkersRaceAndOutcomesAreHidden) {
  {
    std::vector<std::jthread> workers;
    for (unsigned seed = 0; seed < 4; ++seed) {
      workers.emplace_back([this, seed] {
        UnreliableMemory unreliable(memory, seed);
        work(unreliable);
      });
    }
  }
  finish_leftovers(memory);
  EXPECT_EQ(table(), count_by_letters(bases));
}

TEST_F(Counting, AChunkThatIsTakenOverAndThenResumedCountsOnce) {
  const uint64_t abandoned = WorkQueue(memory, job.chunks()).take().value_or(0);
  work(memory);
  EXPECT_THROW(table(), Error);

  EXPECT_EQ(finish_leftovers(memory), 1);
  count_chunk(memory, job, abandoned);
  EXPECT_EQ(table(), count_by_letters(bases));
}

TEST(Worker, GrowsATableThatIsTooSmall) {
  std::string bases = random_genome(24 * kPageSize, 2);
  const Job job = Job::plan(bases, kK, 2);
  LocalMemory memory(job.pages());
  job.start(memory, "");
  memory.store(Job::kFirstReadPage, std::span(bases));
  work(memory);
  Counts counts;
  scan_table(memory, job, [&](Kmer kmer, uint32_t count) { counts[spell(kmer, kK)] += count; });
  EXPECT_TRUE(counts == count_by_letters(bases));
}

TEST_F(Counting, AJobOfAnEarlierReleaseIsCountedAnew) {
  struct alignas(kPageSize) {
    uint64_t magic = 0;
    Job job;
  } saved{0x33626d6573736170, job};
  // Its own table ends where the memory does.
  saved.job.unused_pages = memory.region().pages - job.first_table_page();
  memory.store(0, std::span(&saved, 1));
  for (WorkQueue queue(memory, job.chunks()); const auto chunk = queue.take();) queue.finish(*chunk);

  Job::convert(memory);
  work(memory);
  Counts counts;
  scan_table(memory, saved.job, [&](Kmer kmer, uint32_t count) { counts[spell(kmer, kK)] += count; });
  EXPECT_EQ(counts, count_by_letters(bases));
}

TEST_F(Counting, ATableThatNamesNoInputIsAdoptedAndEveryChunkIsTakenAgain) {
  const auto header =
      hashing::Header::plan({.value_size = 4, .writers = kMaxChunks, .neighbour_bits = kEndBits}, "",
                            hashing::Header::kSecondMagic);
  FakeRegion earlier;
  hashing::Storage(pages_of(earlier)).replace({header});
  memory.grow(job.first_table_page() + header.end);
  memory.store(job.first_table_page(), std::span<const std::byte>(earlier.pages[0].bytes));
  for (WorkQueue queue(memory, job.chunks()); const auto chunk = queue.take();) queue.finish(*chunk);

  Job::convert(memory);
  work(memory);
  Job::convert(memory);
  EXPECT_EQ(finish_leftovers(memory), 0);
  EXPECT_EQ(table(), count_by_letters(bases));
}

TEST(Worker, RefusesMemoryThatHoldsNoJob) {
  LocalMemory memory(4);
  EXPECT_THROW(work(memory), std::runtime_error);
}

}  // namespace
}  // namespace pagepool::assembler
