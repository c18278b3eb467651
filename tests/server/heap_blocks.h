#pragma once

#include <algorithm>
#include <new>

#include "server/block_source.h"

namespace pagepool {

/// Blocks from the heap, with a count of what has not been given back.
class HeapBlocks final : public BlockSource {
 public:
  std::byte* acquire() override {
    if (is_exhausted) return nullptr;
    ++held;
    if (offset == 0) return new std::byte[kBlockSize];
    return static_cast<std::byte*>(operator new (offset + kBlockSize, std::align_val_t{kPageSize})) + offset;
  }
  void release(std::byte* block) override {
    --held;
    if (offset == 0) return delete[] block;
    operator delete (block - offset, std::align_val_t{kPageSize});
  }
  void discard(MutableBytes pages) override {
    std::ranges::fill(pages, std::byte{0xdd});
    discarded_pages += pages.size() / kPageSize;
  }

  bool is_exhausted = false;
  size_t offset = 0;  ///< Unless it is zero, blocks start this far past a multiple of the page size.
  size_t held = 0;
  size_t discarded_pages = 0;
};

}  // namespace pagepool
