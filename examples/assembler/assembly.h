#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

namespace pagepool::assembler {

/// What the command line asks for.
struct Assembly {
  std::vector<std::string> inputs;
  std::string contigs_path = "-";
  std::string counts_path;
  std::string config;
  std::string checkpoint_folder;
  std::string restore_folder;
  bool keeps_tips = false;
  bool local = false;
  unsigned k = 31;
  // A restored job keeps its own where these are not given.
  std::optional<uint32_t> min_count;
  std::optional<uint64_t> min_length;
  unsigned workers = 4;
  unsigned chunks_per_worker = 0;  ///< Zero is the fewest that keep each chunk within 16 M bases.
  unsigned checkpoint_every = 1;
  unsigned rest_ms = 0;
};

/// Runs the whole job, and reports its progress on standard error.
void assemble(const Assembly& assembly);

}  // namespace pagepool::assembler
