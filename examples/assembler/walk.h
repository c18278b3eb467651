#pragma once

#include <cstdint>
#include <string>

#include "contigs.h"
#include "job.h"
#include "memory.h"

namespace pagepool::assembler {

/// Shares out the walking of a job's sealed table. Nobody can write there, so a second memory has this
/// description, a work queue, a count of the pages taken for contigs, a report on each chunk of the table,
/// and then those pages.
struct Walk {
  Thresholds thresholds;
  uint64_t chunks = 0;
  uint64_t contig_pages = 0;

  static Walk plan(const Job& job, Thresholds thresholds, uint64_t chunks);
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
