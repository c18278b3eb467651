#include <gmock/gmock.h>

#include <map>

#include "examples/assembler/kmer.h"
#include "examples/assembler/local_memory.h"
#include "examples/assembler/tips.h"
#include "examples/assembler/walk.h"
#include "examples/assembler/work_queue.h"
#include "examples/assembler/worker.h"
#include "tests/assembler/genome.h"

namespace pagepool::assembler {
namespace {

using testing::ElementsAre;
using testing::SizeIs;

constexpr unsigned kK = 21;

/// Assembles sequences, each seen the given number of times.
std::vector<std::string> contigs_of(const std::map<std::string, uint32_t>& sequences, unsigned k = kK,
                                    uint64_t min_length = 50, Tips tips = Tips::kKeep) {
  std::string bases;
  for (const auto& [sequence, times] : sequences) {
    for (uint32_t time = 0; time < times; ++time) bases += sequence + kGap;
  }
  const Job job = Job::plan(bases, k, 1);
  LocalMemory table(job.pages());
  job.start(table, bases, tips);
  work(table);

  const Thresholds thresholds{.min_count = 1, .min_length = min_length};
  const auto find = [&](Walk::Goal goal) {
    const Walk plan = Walk::plan(job, thresholds, 3, goal);
    LocalMemory results(plan.pages());
    plan.start(results);
    std::ignore = WorkQueue(results, plan.chunks).take();  // By a worker that then dies.
    walk(table, results);
    return plan.gather(table, results);
  };
  if (tips == Tips::kClip) clip_tips(table, job, find(Walk::Goal::kTips).contigs);
  return complete_contigs(table, job, thresholds, find(Walk::Goal::kContigs));
}

TEST(Graph, ClipsOnlyADeadEndThatIsShortAndWeakerThanWhatItJoins) {
  const std::string genome = random_genome(1000, 1);
  const auto branch = [&](size_t at, size_t length) {
    return genome.substr(at - 40, 40) + (genome[at] == 'A' ? 'C' : 'A') + random_genome(length - kK, 2);
  };
  const auto assemble = [&](const std::string& other, uint32_t times, Tips tips) {
    return contigs_of({{genome, 3}, {other, times}}, kK, 1, tips);
  };
  for (const size_t at : {500, 990}) {
    EXPECT_THAT(assemble(branch(at, 3 * kK - 1), 2, Tips::kKeep), SizeIs(3));
    EXPECT_THAT(assemble(branch(at, 3 * kK - 1), 2, Tips::kClip), ElementsAre(first_strand(genome)));
    EXPECT_THAT(assemble(branch(at, 3 * kK), 2, Tips::kClip), SizeIs(3));
    EXPECT_THAT(assemble(branch(at, 30), 3, Tips::kClip), SizeIs(3));
  }
  EXPECT_THAT(assemble(random_genome(30, 3), 1, Tips::kClip), SizeIs(2));
}

TEST(Graph, JoinsOverlappingReadsAndIgnoresARareError) {
  const std::string genome = random_genome(1000, 1);
  std::string misread = genome.substr(200, 100);
  misread[50] = misread[50] == 'A' ? 'C' : 'A';
  EXPECT_THAT(contigs_of({{genome.substr(0, 600), 10}, {genome.substr(500), 10}, {misread, 2}}),
              ElementsAre(first_strand(genome)));
}

TEST(Graph, NeverGuessesItsWayThroughARepeat) {
  const std::string repeat = random_genome(100, 1);
  const std::string one = random_genome(200, 2) + "A" + repeat + "A" + random_genome(200, 3);
  const std::string two = random_genome(200, 4) + "C" + repeat + "C" + random_genome(200, 5);
  const std::vector<std::string> contigs = contigs_of({{one, 10}, {two, 8}});
  ASSERT_THAT(contigs, SizeIs(5));
  EXPECT_EQ(contigs.back(), first_strand(repeat));
}

TEST(Graph, GoesOnceAroundACircle) {
  const std::string plasmid = random_genome(300, 1);
  EXPECT_THAT(contigs_of({{plasmid + plasmid, 5}}), ElementsAre(SizeIs(300 + kK - 1)));
}

// With a small k there are hairpins, runs of one base, and up to 16 k-mers with one middle.
TEST(Graph, PutsEveryKmerInExactlyOneContig) {
  const std::string half = random_genome(40, 1);
  const std::string plasmid = random_genome(60, 2);
  std::string hairpin(half.rbegin(), half.rend());
  for (char& base : hairpin) base = kBases[3 - kBases.find(base)];
  const std::map<std::string, uint32_t> sequences{
      {random_genome(30'000, 3), 1}, {half + hairpin, 9}, {std::string(40, 'A'), 9}, {plasmid + plasmid, 9}};
  for (const unsigned k : {3, 5, 7, 9, 31}) {
    std::map<Kmer, int> expected;
    for (const auto& [bases, times] : sequences)
      for_each_kmer(bases, k, [&](Strand strand) { expected[strand.canonical()] = 1; });
    std::map<Kmer, int> found;
    for (const std::string& contig : contigs_of(sequences, k, 1))
      for_each_kmer(contig, k, [&](Strand strand) { ++found[strand.canonical()]; });
    EXPECT_TRUE(found == expected) << "k = " << k;
  }
}

}  // namespace
}  // namespace pagepool::assembler
