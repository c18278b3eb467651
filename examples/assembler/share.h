#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "sequences.h"

namespace pagepool::assembler {

/// One task's share of the reads.
struct Share {
  /// Keeps every `ranks`th sequence, and shows all to `visit`. It reads each file once, so one may be a pipe.
  static Share read(
      const std::vector<std::string>& paths, uint32_t rank, uint32_t ranks,
      const SequenceVisitor& visit = [](std::string_view /*bases*/) {});

  std::vector<std::string> reads;
  std::string input;  ///< Names the reads of all shares by their content, whatever files they came in.
};

}  // namespace pagepool::assembler
