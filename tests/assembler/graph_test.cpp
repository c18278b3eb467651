#include "examples/assembler/graph.h"

#include <gmock/gmock.h>

#include <map>

#include "tests/assembler/genome.h"

namespace pagepool::assembler {
namespace {

using testing::ElementsAre;
using testing::SizeIs;

constexpr unsigned kK = 21;

/// Assembles sequences, each seen the given number of times.
std::vector<std::string> contigs_of(const std::map<std::string, uint32_t>& sequences) {
  std::map<Kmer, uint32_t> counts;
  for (const auto& seen : sequences)
    for_each_kmer(seen.first, kK, [&](Kmer kmer) { counts[kmer] += seen.second; });
  Graph graph(kK);
  for (const auto& [kmer, count] : counts) graph.add(kmer, count);
  return std::move(graph).contigs(50);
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

}  // namespace
}  // namespace pagepool::assembler
