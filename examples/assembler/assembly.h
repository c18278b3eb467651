#pragma once

#include <cstdint>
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
  bool local = false;
  unsigned k = 31;
  uint32_t min_count = 3;
  size_t min_length = 100;
  unsigned workers = 4;
  unsigned chunks_per_worker = 4;
  unsigned checkpoint_every = 1;
  unsigned rest_ms = 0;
};

/// Runs the whole job, and reports its progress on standard error.
void assemble(const Assembly& assembly);

}  // namespace pagepool::assembler
