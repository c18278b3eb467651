#include "walk.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <stdexcept>

#include "table.h"
#include "tips.h"
#include "work_queue.h"

namespace pagepool::assembler {
namespace {

constexpr uint64_t kTakenPage = Job::kQueuePage + 1;
constexpr uint64_t kFirstReportPage = kTakenPage + 1;

struct alignas(kPageSize) Description {
  Walk walk;
};

/// A chunk's contigs are text, one to a line, in pages that no other chunk has.
struct alignas(kPageSize) Report {
  Findings::Totals totals;
  uint64_t first_page = 0;
  uint64_t bytes = 0;
};

uint64_t pages_for(uint64_t bytes) { return (bytes + kPageSize - 1) / kPageSize; }

/// The workers share the last of the table's work by merging or sealing it together.
HashTable prepare_table(Memory& memory, const Job& job, const Walk& plan) {
  HashTable table = open_table(memory, job);
  plan.goal == Walk::Goal::kTips ? table.merge() : table.seal();
  return table;
}

Findings walk_chunk(const HashTable& table, const Job& job, const Walk& plan, uint64_t chunk) {
  const auto find = plan.goal == Walk::Goal::kTips ? find_tips : find_paths;
  return find(table, job, plan.thresholds, chunk, plan.chunks);
}

}  // namespace

Walk Walk::plan(const Job& job, Thresholds thresholds, uint64_t chunks, Goal goal) {
  chunks = std::clamp<uint64_t>(chunks, 1, kMaxChunks);
  // A contig has a letter for each of its k-mers, and k more with its line's end.
  // Tips that find no room are left for the first process to find again.
  const uint64_t kmers = job.read_pages * kPageSize / thresholds.min_count;
  const uint64_t fewest_in_contig = std::max<uint64_t>(thresholds.min_length, job.k) - job.k + 1;
  return {thresholds, chunks, pages_for(kmers + kmers / fewest_in_contig * job.k) + chunks, goal};
}

uint64_t Walk::pages() const { return kFirstReportPage + chunks + contig_pages; }

void Walk::start(Memory& results) const {
  const Description description{*this};
  results.store(0, std::span(&description, 1));
}

Findings Walk::gather(Memory& table, Memory& results) const {
  const Job job = Job::find(table);
  const HashTable counts = prepare_table(table, job, *this);
  const std::vector<uint64_t> leftovers = WorkQueue(results, chunks).unfinished();
  std::vector<Report> reports(chunks);
  results.load(kFirstReportPage, std::span(reports));
  Findings all;
  for (uint64_t chunk = 0; chunk < chunks; ++chunk) {
    if (std::ranges::binary_search(leftovers, chunk)) {
      all.add(walk_chunk(counts, job, *this, chunk));
      continue;
    }
    std::string text(pages_for(reports[chunk].bytes) * kPageSize, '\n');
    results.load(reports[chunk].first_page, std::span(text));
    all.add({reports[chunk].totals, absl::StrSplit(text, '\n', absl::SkipEmpty())});
  }
  return all;
}

void walk(Memory& table, Memory& results) {
  const Job job = Job::find(table);
  Description description;
  results.load(0, std::span(&description, 1));
  const Walk& plan = description.walk;
  if (plan.chunks == 0) return;  // It has yet to start.
  const HashTable counts = prepare_table(table, job, plan);
  WorkQueue queue(results, plan.chunks);
  while (const auto chunk = queue.take()) {
    const Findings found = walk_chunk(counts, job, plan, *chunk);
    std::string text = absl::StrJoin(found.contigs, "\n");
    const uint64_t pages = pages_for(text.size());
    const uint64_t taken = results.add(kTakenPage, 0, pages);
    // An addition whose outcome was hidden may have taken room twice. The chunk is then a leftover.
    if (taken + pages > plan.contig_pages) continue;
    const Report report{found.totals, kFirstReportPage + plan.chunks + taken, text.size()};
    text.resize(pages * kPageSize, '\n');
    results.store(report.first_page, std::span(text));
    results.store(kFirstReportPage + *chunk, std::span(&report, 1));
    queue.finish(*chunk);
  }
}

}  // namespace pagepool::assembler
