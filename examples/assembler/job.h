#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <string_view>

#include "memory.h"

namespace pagepool::assembler {

/// The queue's page has one word for the next ticket and one for each chunk.
inline constexpr uint64_t kMaxChunks = kPageSize / sizeof(uint64_t) - 1;

struct Thresholds {
  uint32_t min_count = 3;     ///< Rarer k-mers are taken for errors.
  uint64_t min_length = 100;  ///< Shorter contigs are left out.
};

enum class Tips : bool { kKeep, kClip };

/// How a job lays out its memory: this description, the work queue, the reads, then the k-mer table.
/// The reads are cut into chunks, which workers count one at a time.
struct Job {
  static constexpr uint64_t kQueuePage = 1;
  static constexpr uint64_t kFirstReadPage = 2;

  unsigned k = 0;
  uint64_t read_pages = 0;
  uint64_t chunk_pages = 0;
  uint64_t unused_pages = 0;        ///< Where an earlier release had a table of its own.
  Thresholds thresholds;            ///< Zeros if release 0.2.0 saved the job.
  std::array<char, 1024> inputs{};  ///< The names of the files of reads, or as much of them as fits.

  /// Cuts `bases` into about `chunks` chunks.
  static Job plan(std::string_view bases, unsigned k, uint64_t chunks);
  /// The job that start() has put in `memory`.
  static Job find(Memory& memory);
  /// If an earlier release saved the job, gives it a full queue, and a table that this one can fill.
  static void convert(Memory& memory);
  /// Of all who have restored a job to the same `memory`, it is true for one.
  [[nodiscard]] static bool claim(Memory& memory, uint64_t claimant);

  /// Writes the reads, an empty table and this description to `memory`, which has pages() pages of zeros.
  void start(Memory& memory, std::string bases, Tips tips = Tips::kKeep) const;
  /// Writes only this description.
  void describe(Memory& memory) const;
  /// The bases of every k-mer that begins in the chunk.
  [[nodiscard]] std::string load_chunk(Memory& memory, uint64_t chunk) const;

  [[nodiscard]] uint64_t chunks() const { return (read_pages + chunk_pages - 1) / chunk_pages; }
  [[nodiscard]] uint64_t first_table_page() const { return kFirstReadPage + read_pages + unused_pages; }
  /// At first. The table makes the memory grow.
  [[nodiscard]] uint64_t pages() const { return first_table_page() + 1; }
};

}  // namespace pagepool::assembler
