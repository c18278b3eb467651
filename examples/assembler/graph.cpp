#include "graph.h"

#include <algorithm>
#include <numeric>

namespace pagepool::assembler {
namespace {

/// A branch that is this many times weaker than its sibling is a sequencing error, not a fork.
constexpr uint64_t kErrorRatio = 4;

}  // namespace

/// The one base that follows, unless there is none or the path forks.
std::optional<uint64_t> Graph::only_base(size_t first) const {
  uint64_t best = 0;
  uint64_t highest = 0;
  uint64_t second = 0;
  for (uint64_t base = 0; base < kBases.size(); ++base) {
    const uint64_t count = counts_[first + base] >= min_count_ ? counts_[first + base] : 0;
    if (count > highest) best = base;
    second = std::max(second, std::min(highest, count));
    highest = std::max(highest, count);
  }
  if (highest == 0 || second * kErrorRatio > highest) return std::nullopt;
  return best;
}

std::vector<std::optional<Strand>> Graph::steps(std::span<const Strand> from) {
  keys_.resize(8 * from.size());
  counts_.resize(keys_.size());
  const unsigned k = job_.k;
  for (size_t i = 0; i < from.size(); ++i) {
    const Strand here = from[i];
    const Strand back = here.followed_by(0, k).flipped();  // The way back is the same whichever base follows.
    for (uint64_t base = 0; base < kBases.size(); ++base) {
      keys_[8 * i + base] = here.followed_by(base, k).key(k);
      keys_[8 * i + 4 + base] = back.followed_by(base, k).key(k);
    }
  }
  table_.look_up(keys_, counts_);

  std::vector<std::optional<Strand>> next(from.size());
  for (size_t i = 0; i < from.size(); ++i) {
    const std::optional<uint64_t> base = only_base(8 * i);
    if (!base || only_base(8 * i + 4) != (from[i].reverse & 3U)) continue;
    const Strand after = from[i].followed_by(*base, job_.k);
    // A hairpin leads to the same k-mer's other strand, and a run of one base to the same strand.
    if (after.canonical() != from[i].canonical()) next[i] = after;
  }
  return next;
}

std::vector<std::string> Graph::walks(std::span<const Strand> starts) {
  std::vector<std::string> bases;
  for (const Strand start : starts) bases.push_back(spell(start.forward, job_.k));
  std::vector<Strand> reached(starts.begin(), starts.end());
  std::vector<size_t> walking(starts.size());
  std::iota(walking.begin(), walking.end(), 0);
  while (!reached.empty()) {
    const std::vector<std::optional<Strand>> next = steps(reached);
    reached.clear();
    for (size_t i = 0; i < next.size(); ++i) {
      const size_t walk = walking[i];
      if (!next[i] || next[i]->forward == starts[walk].forward) continue;
      bases[walk].push_back(kBases[next[i]->forward & 3U]);
      walking[reached.size()] = walk;
      reached.push_back(*next[i]);
    }
  }
  return bases;
}

}  // namespace pagepool::assembler
