#pragma once

#include "server/store/memory_map.h"
#include "tests/server/heap_blocks.h"

namespace pagepool {

/// Takes out of the memory what release 0.4.0 does not write.
inline void make_released(HeapBlocks& blocks) {
  const MemoryMap map(blocks.root());
  map.annexes() = {};
  MemoryChange& change = map.root().redo.change;
  change.checksum = 0;
  if (change.shape.armed == MemoryChange::kArmed) change.shape.armed = 1;
  for (MemoryTotals* totals : {&change.totals, &map.root().totals}) {
    if (totals->have_passed == MemoryTotals::kPassed) totals->have_passed = 1;
  }
  for (std::byte* block : blocks.held) MemoryMap::label(block).again = MemoryMap::label(block).hash = 0;
}

}  // namespace pagepool
