#include "pool/blocks.h"

#include <algorithm>
#include <array>
#include <memory>

#include "base/check.h"
#include "server/store/memory_map.h"

namespace pagepool::sim {
namespace {

struct alignas(kPageSize) Block {
  std::array<std::byte, kBlockSize> bytes;
};

/// Every block that this thread has made, and those of them that no shard holds.
struct Depot {
  std::vector<std::unique_ptr<Block>> all;
  std::vector<std::byte*> spare;
};

Depot& depot() {
  thread_local Depot instance;
  return instance;
}

/// Makes each page fail its checksum, so that use after free is seen and an earlier seed leaves no trace.
void spoil(MutableBytes pages) {
  for (size_t offset = 0; offset < pages.size(); offset += kPageSize) pages[offset + 7] = std::byte{0xdb};
}

}  // namespace

// Copying whole blocks would take most of a run, so the free frames are left out.
Blocks::Blocks(const Blocks* earlier) {
  if (earlier == nullptr) return;
  root_ = earlier->root_;
  *counterfoil = *earlier->counterfoil;
  const RedoSlot& redo = MemoryMap(root_).root().redo;
  for (const std::byte* from : earlier->held_) {
    std::byte* to = acquire();
    std::memcpy(to, from, kStampPages * kPageSize);
    for (uint32_t slot = kStampPages; slot < kBlockPages; ++slot) {
      const FrameId frame = MemoryMap::label(to).number * kBlockPages + slot;
      if (reinterpret_cast<const Stamp*>(to)[slot].owner != 0 || frame == redo.change.frames[0])
        std::memcpy(to + slot * kPageSize, from + slot * kPageSize, kPageSize);
    }
  }
}

Blocks::~Blocks() { std::ranges::copy(held_, std::back_inserter(depot().spare)); }

std::byte* Blocks::acquire() {
  if (exhausted_) return nullptr;
  if (depot().spare.empty()) {
    depot().spare.push_back(depot().all.emplace_back(std::make_unique<Block>())->bytes.data());
  }
  held_.push_back(depot().spare.back());
  depot().spare.pop_back();
  spoil({held_.back(), kBlockSize});
  return held_.back();
}

void Blocks::release(std::byte* block) {
  POOL_CHECK(std::erase(held_, block) == 1, "a shard releases a block that it does not hold");
  spoil({block, kBlockSize});
  depot().spare.push_back(block);
}

void Blocks::discard(MutableBytes pages) { spoil(pages); }

}  // namespace pagepool::sim
