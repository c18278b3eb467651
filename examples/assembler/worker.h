#pragma once

#include <chrono>
#include <cstdint>

#include "memory.h"

namespace pagepool::assembler {

/// Counts chunks of the job in `memory` until its queue is empty or it has done `most_chunks`, resting after
/// each.
void work(Memory& memory, std::chrono::milliseconds rest = {}, uint64_t most_chunks = UINT64_MAX);

/// Counts the chunks that no worker has finished, and returns their number. The table is then complete.
uint64_t finish_leftovers(Memory& memory);

}  // namespace pagepool::assembler
