#include "graph.h"

#include <algorithm>

#include "paths.h"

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

uint32_t Graph::highest(size_t first) const {
  return std::ranges::max(std::span(counts_).subspan(first, kBases.size()));
}

void Graph::look_after(std::span<const Strand> from) {
  keys_.resize(4 * from.size());
  counts_.resize(keys_.size());
  const unsigned k = job_.k;
  for (size_t i = 0; i < from.size(); ++i) {
    for (uint64_t base = 0; base < kBases.size(); ++base)
      keys_[4 * i + base] = from[i].followed_by(base, k).key(k);
  }
  table_.look_up_stored(keys_, counts_);
}

void Graph::look_around(std::span<const Strand> from) {
  both_ways_.clear();
  for (const Strand here : from) {
    both_ways_.push_back(here);
    both_ways_.push_back(here.followed_by(0, job_.k).flipped());  // It is the same whichever base follows.
  }
  look_after(both_ways_);
}

std::vector<std::optional<Strand>> Graph::steps(std::span<const Strand> from) {
  look_around(from);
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

std::vector<std::string> Graph::walks(std::span<const Strand> starts, size_t longest) {
  return walk_paths(starts, job_.k, longest, [this](std::span<const Strand> from) { return steps(from); });
}

std::vector<Strand> Graph::dead_ends(std::span<const Strand> among) {
  look_after(among);
  std::vector<Strand> ends;
  for (size_t i = 0; i < among.size(); ++i) {
    if (highest(4 * i) < min_count_) ends.push_back(among[i]);
  }
  return ends;
}

std::vector<bool> Graph::joins_stronger(std::span<const Strand> ends) {
  look_around(ends);
  std::vector<bool> joins;
  for (size_t i = 0; i < ends.size(); ++i) {
    joins.push_back(highest(8 * i) >= min_count_ &&
                    highest(8 * i + 4) > counts_[8 * i + 4 + (ends[i].reverse & 3U)]);
  }
  return joins;
}

}  // namespace pagepool::assembler
