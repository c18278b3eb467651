#include "contigs.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "graph.h"
#include "table.h"

namespace pagepool::assembler {
namespace {

/// Enough that the pages which are not cached yet are fetched together, and few enough for the processor's
/// own cache.
constexpr size_t kBatchStrands = 512;

void add_circles(Memory& table, const Job& job, Thresholds thresholds, std::vector<std::string>& contigs) {
  absl::flat_hash_set<Kmer> used;
  const auto mark = [&](const std::string& bases) {
    for_each_kmer(bases, job.k, [&](Strand strand) { used.insert(strand.canonical()); });
  };
  std::ranges::for_each(contigs, mark);
  Graph graph(open_table(table, job), job, thresholds.min_count);
  scan_table(table, job, [&](Kmer kmer, uint32_t count) {
    if (count < thresholds.min_count || used.contains(kmer)) return;
    const Strand seed = Strand::of(kmer, job.k);
    // A path that is left is a short one, and so is any part of it.
    const std::string bases = graph.walks({&seed, 1}).front();
    mark(bases);
    if (bases.size() >= thresholds.min_length) contigs.push_back(std::min(bases, reverse_complement(bases)));
  });
}

}  // namespace

void Findings::add(Findings other) {
  totals.distinct += other.totals.distinct;
  totals.trusted += other.totals.trusted;
  totals.walked += other.totals.walked;
  std::ranges::move(other.contigs, std::back_inserter(contigs));
}

Findings find_paths(const HashTable& table, const Job& job, Thresholds thresholds, uint64_t part,
                    uint64_t parts) {
  Findings found;
  Graph graph(table, job, thresholds.min_count);
  std::vector<Strand> batch;
  std::vector<Strand> starts;
  const auto find_starts = [&] {
    const std::vector<std::optional<Strand>> next = graph.steps(batch);
    for (size_t i = 0; i < batch.size(); ++i) {
      if (!next[i]) starts.push_back(batch[i].flipped());
    }
    batch.clear();
  };
  scan_part(table, job, part, parts, [&](Strand strand, uint32_t count) {
    ++found.totals.distinct;
    if (count < thresholds.min_count) return;
    ++found.totals.trusted;
    batch.insert(batch.end(), {strand, strand.flipped()});
    if (batch.size() >= kBatchStrands) find_starts();
  });
  find_starts();

  for (std::string& bases : graph.walks(starts)) {
    // It is also walked from its other end. The strand that comes first in the alphabet is kept.
    if (reverse_complement(bases.substr(bases.size() - job.k)) < bases.substr(0, job.k)) continue;
    found.totals.walked += bases.size() - job.k + 1;
    if (bases.size() >= thresholds.min_length) found.contigs.push_back(std::move(bases));
  }
  return found;
}

std::vector<std::string> complete_contigs(Memory& table, const Job& job, Thresholds thresholds,
                                          Findings paths) {
  const uint64_t on_circles = paths.totals.trusted - paths.totals.walked;
  if (on_circles > 0 && on_circles + job.k - 1 >= thresholds.min_length)
    add_circles(table, job, thresholds, paths.contigs);
  std::ranges::sort(paths.contigs, [](const std::string& a, const std::string& b) {
    return a.size() != b.size() ? a.size() > b.size() : a < b;
  });
  return std::move(paths.contigs);
}

}  // namespace pagepool::assembler
