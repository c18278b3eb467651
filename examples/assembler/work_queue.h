#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "job.h"
#include "memory.h"

namespace pagepool::assembler {

/// Hands out a job's chunks by fetch-and-add. A chunk is dropped if its worker dies, or loses its lease
/// while it takes the ticket, so somebody must count the unfinished ones at the end.
class WorkQueue {
 public:
  WorkQueue(Memory& memory, uint64_t chunks) : memory_(memory), chunks_(chunks) {}

  /// A chunk that nobody else was given, if any is left.
  std::optional<uint64_t> take();
  void finish(uint64_t chunk);
  std::vector<uint64_t> unfinished();
  [[nodiscard]] uint64_t chunks() const { return chunks_; }

 private:
  uint64_t increment(uint64_t word);

  Memory& memory_;
  uint64_t chunks_;
};

}  // namespace pagepool::assembler
