#include "tips.h"

#include <algorithm>

#include "graph.h"
#include "paths.h"
#include "table.h"

namespace pagepool::assembler {

Findings find_tips(const HashTable& table, const Job& job, Thresholds thresholds, uint64_t part,
                   uint64_t parts) {
  // Each look-up in a table that is not whole also reads its header.
  constexpr size_t kStrandsAtOnce = 32768;
  // A path fades out as its reads end, so its dead end is barely trusted. That spares most k-mers a look-up.
  constexpr uint32_t kMostAboveThreshold = 2;
  Graph graph(table, job, thresholds.min_count);
  std::vector<Strand> batch;
  std::vector<Strand> starts;
  const auto find_starts = [&] {
    for (const Strand end : graph.dead_ends(batch)) starts.push_back(end.flipped());
    batch.clear();
  };
  const auto visit = [&](Strand strand, uint32_t count) {
    if (count < thresholds.min_count || count - thresholds.min_count > kMostAboveThreshold) return;
    batch.insert(batch.end(), {strand, strand.flipped()});
    if (batch.size() >= kStrandsAtOnce) find_starts();
  };
  scan_part(table, job, part, parts, visit, &HashTable::scan_stored);
  find_starts();

  std::vector<std::string> paths = graph.walks(starts, longest_tip(job.k));
  std::erase_if(paths, [&](const std::string& bases) { return bases.size() > longest_tip(job.k); });
  std::vector<Strand> ends(paths.size());
  for (size_t i = 0; i < paths.size(); ++i) for_each_kmer(paths[i], job.k, [&](Strand at) { ends[i] = at; });
  const std::vector<bool> is_tip = graph.joins_stronger(ends);
  Findings found;
  for (size_t i = 0; i < paths.size(); ++i) {
    if (is_tip[i]) found.contigs.push_back(std::move(paths[i]));
  }
  return found;
}

std::vector<std::pair<Kmer, uint32_t>> clip_tips(Memory& memory, const Job& job,
                                                 const std::vector<std::string>& tips) {
  std::vector<uint64_t> keys;
  for (const std::string& tip : tips)
    for_each_kmer(tip, job.k, [&](Strand strand) { keys.push_back(strand.key(job.k)); });
  std::ranges::sort(keys);
  keys.erase(std::ranges::unique(keys).begin(), keys.end());  // A path may be found from both ends.
  const HashTable table = open_table(memory, job);
  std::vector<uint32_t> counts(keys.size());
  table.look_up_stored(keys, counts);

  HashTable::Writer writer = table.writer(static_cast<uint32_t>(job.chunks()));
  writer.erase(keys, writer.position() + 1);
  writer.finish();
  std::vector<std::pair<Kmer, uint32_t>> clipped;
  for (size_t i = 0; i < keys.size(); ++i)
    clipped.emplace_back(Strand::of_key(keys[i], job.k).canonical(), counts[i]);
  return clipped;
}

}  // namespace pagepool::assembler
