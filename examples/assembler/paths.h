// Paths in any graph of k-mers.
#pragma once

#include <numeric>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "kmer.h"

namespace pagepool::assembler {

/// A tip is a path with a dead end and at most so many bases. An error near the end of a read makes one.
[[nodiscard]] constexpr size_t longest_tip(unsigned k) { return 3 * size_t{k} - 1; }

/// The bases from each of `starts` on, to the end of its path, once around its circle, or until they are more
/// than `longest`. All go together: `steps` takes k-mers, and gives the one after each if its path goes on.
template <typename Steps>
[[nodiscard]] std::vector<std::string> walk_paths(std::span<const Strand> starts, unsigned k, size_t longest,
                                                  const Steps& steps) {
  std::vector<std::string> bases;
  for (const Strand start : starts) bases.push_back(spell(start.forward, k));
  std::vector<Strand> reached(starts.begin(), starts.end());
  std::vector<size_t> walking(starts.size());
  std::iota(walking.begin(), walking.end(), 0);
  for (size_t length = k; !reached.empty() && length <= longest; ++length) {
    const std::vector<std::optional<Strand>> next = steps(std::span<const Strand>(reached));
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
