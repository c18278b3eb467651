#pragma once

#include <cstdint>
#include <string>

#include "contigs.h"
#include "job.h"
#include "memory.h"

namespace pagepool::assembler {

/// Shares out the walking of a job's table. Nobody writes there meanwhile, so a second memory has this
/// description, a work queue, a count of the pages taken for contigs, a report on each chunk of the table,
/// and then those pages.
struct Walk {
  enum class Goal : uint64_t { kContigs, kTips };

  Thresholds thresholds;
  uint64_t chunks = 0;
  uint64_t contig_pages = 0;
  Goal goal = Goal::kContigs;

  static Walk plan(const Job& job, Thresholds thresholds, uint64_t chunks, Goal goal = Goal::kContigs);
  /// The name of that second memory.
  static std::string region_for(const std::string& table) { return table + "-walk"; }

  [[nodiscard]] uint64_t pages() const;
  /// Writes this description to `results`, which has pages() pages of zeros.
  void start(Memory& results) const;
  /// Gathers the workers' findings, and walks the chunks that none of them finished.
  [[nodiscard]] Findings gather(Memory& table, Memory& results) const;
};

/// Walks chunks of the table until the queue in `results` is empty.
void walk(Memory& table, Memory& results);

}  // namespace pagepool::assembler
