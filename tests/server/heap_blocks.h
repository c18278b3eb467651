#pragma once

#include <algorithm>

#include "server/block_source.h"

namespace pagepool {

/// Blocks from the heap, with a count of what has not been given back.
class HeapBlocks final : public BlockSource {
 public:
  std::byte* acquire() override {
    if (is_exhausted) return nullptr;
    ++held;
    return new std::byte[kBlockSize];
  }
  void release(std::byte* block) override {
    --held;
    delete[] block;
  }
  void discard(MutableBytes pages) override {
    std::ranges::fill(pages, std::byte{0xdd});
    discarded_pages += pages.size() / kPageSize;
  }

  bool is_exhausted = false;
  size_t held = 0;
  size_t discarded_pages = 0;
};

}  // namespace pagepool
