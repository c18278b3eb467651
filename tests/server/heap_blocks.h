#pragma once

#include <algorithm>
#include <new>

#include "server/block_source.h"

namespace pagepool {

/// Blocks from the heap, which outlive any shard that uses them.
class HeapBlocks final : public BlockSource {
 public:
  HeapBlocks() = default;
  ~HeapBlocks() override {
    while (!held.empty()) release(held.back());
  }

  MutableBytes root() override { return root_; }
  std::vector<std::byte*> inherit() override { return held; }
  std::byte* acquire() override {
    if (is_exhausted) return nullptr;
    if (offset == 0) return held.emplace_back(new std::byte[kBlockSize]);
    return held.emplace_back(
        static_cast<std::byte*>(operator new (offset + kBlockSize, std::align_val_t{kPageSize})) + offset);
  }
  void release(std::byte* block) override {
    std::erase(held, block);
    if (offset == 0) return delete[] block;
    operator delete (block - offset, std::align_val_t{kPageSize});
  }
  void discard(MutableBytes pages) override {
    std::ranges::fill(pages, std::byte{0xdd});
    discarded_pages += pages.size() / kPageSize;
  }

  /// Runs `work`, but stops it short after that many stores whose order matters. False if it had fewer.
  bool kill_after(int stores, const std::function<void()>& work) {
    struct Killed {};
    between_stores = [&] {
      if (stores-- == 0) throw Killed();
    };
    try {
      work();
    } catch (const Killed&) {
      // What the work had under way is lost, and the memory stays.
    }
    between_stores = nullptr;
    return stores < 0;
  }

  bool is_exhausted = false;
  size_t offset = 0;  ///< Unless it is zero, blocks start this far past a multiple of the page size.
  std::vector<std::byte*> held;
  size_t discarded_pages = 0;

 private:
  std::vector<std::byte> root_ = std::vector<std::byte>(kLeastRootSize);
};

}  // namespace pagepool
