#include "graph.h"

#include <algorithm>
#include <utility>

namespace pagepool::assembler {
namespace {

/// A branch that is this many times weaker than its sibling is a sequencing error, not a fork.
constexpr uint64_t kErrorRatio = 4;

std::string reverse_complement(std::string bases) {
  std::ranges::reverse(bases);
  for (char& base : bases) base = kBases[3 - kBases.find(base)];
  return bases;
}

}  // namespace

void Graph::add(Kmer canonical, uint32_t count) {
  seeds_.push_back(canonical);
  nodes_[canonical].count = count;
}

std::vector<std::string> Graph::contigs(size_t min_length) && {
  std::vector<std::string> found;
  for (const Kmer seed : seeds_) {
    if (std::exchange(nodes_[seed].used, true)) continue;
    const Strand strand = Strand::of(seed, k_);
    std::string contig = spell(seed, k_);
    extend(strand, contig);
    contig = reverse_complement(std::move(contig));
    extend(strand.flipped(), contig);
    if (contig.size() >= min_length) found.push_back(std::min(contig, reverse_complement(contig)));
  }
  std::ranges::sort(found, [](const std::string& a, const std::string& b) {
    return a.size() != b.size() ? a.size() > b.size() : a < b;
  });
  return found;
}

/// The one k-mer that follows `from`, unless there is none or the path forks.
std::optional<Strand> Graph::successor(Strand from) const {
  Strand best;
  uint64_t highest = 0;
  uint64_t second = 0;
  for (uint64_t base = 0; base < kBases.size(); ++base) {
    const Strand next = from.followed_by(base, k_);
    const auto node = nodes_.find(next.canonical());
    if (node == nodes_.end()) continue;
    const uint64_t count = node->second.count;
    if (count > highest) best = next;
    second = std::max(second, std::min(highest, count));
    highest = std::max(highest, count);
  }
  if (highest == 0 || second * kErrorRatio > highest) return std::nullopt;
  return best;
}

/// Appends bases for as long as each step is the only one both forwards and backwards.
void Graph::extend(Strand from, std::string& contig) {
  while (const auto next = successor(from)) {
    const auto back = successor(next->flipped());
    if (!back || back->reverse != from.forward) return;
    if (std::exchange(nodes_[next->canonical()].used, true)) return;
    contig.push_back(kBases[next->forward & 3U]);
    from = *next;
  }
}

}  // namespace pagepool::assembler
