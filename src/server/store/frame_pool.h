#pragma once

#include <absl/container/btree_set.h>

#include <bitset>
#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "base/time.h"
#include "protocol/ids.h"
#include "server/block_source.h"
#include "server/store/sector_sums.h"

namespace pagepool {

using FrameId = uint32_t;

/// A frame and what it holds.
struct FramedPage {
  Version version;
  uint32_t checksum = 0;
  FrameId frame : 31 = 0;
  bool summed : 1 = false;  ///< Whether the frame's SectorSums are those of this page.
};

/// One shard's page frames. A frame's bytes mean nothing until it is written.
class FramePool {
 public:
  FramePool(BlockSource& source, uint64_t capacity) : source_(source), capacity_(capacity) {}
  ~FramePool();
  FramePool(const FramePool&) = delete;
  FramePool& operator=(const FramePool&) = delete;

  /// Empty only if the system has no memory. The capacity is for callers to respect: see full().
  [[nodiscard]] std::optional<FrameId> take();
  /// Takes constant time. tidy() does the work, so that dropping a large region stalls nobody.
  void give_back(std::vector<FramedPage> pages);
  /// Has the memory for `frames` made ready.
  void expect(uint64_t frames) { source_.expect(std::min(frames, capacity_) / kBlockPages); }
  /// Whether a few chunks of a copy can be stored without a page fault.
  [[nodiscard]] bool has_resident_room() const {
    return (blocks_.size() - vacant_.size()) * kBlockPages >= used_ + kBlockPages / 4 ||
           source_.has_resident_block();
  }
  /// Returns a little freed memory to the system, and says when there is more to do.
  [[nodiscard]] Instant tidy(Instant now);

  [[nodiscard]] std::byte* data(FrameId frame) const {
    return memory_[frame / kBlockPages] + (frame % kBlockPages) * kPageSize;
  }

  /// They take memory only in blocks whose pages have had small operations.
  [[nodiscard]] SectorSums& sector_sums(FrameId frame) {
    auto& block = sector_sums_[frame / kBlockPages];
    if (!block) block = std::make_unique<BlockSums>();
    return (*block)[frame % kBlockPages];
  }

  [[nodiscard]] uint64_t used() const { return used_; }
  [[nodiscard]] bool full() const { return used_ >= capacity_; }

 private:
  struct Block {
    std::vector<uint16_t> free;
    std::bitset<kBlockPages> idle;  ///< Free, but still taking the system's memory.
  };
  using BlockSums = std::array<SectorSums, kBlockPages>;

  [[nodiscard]] bool add_block();
  void free_some();
  void free_frame(FrameId frame);
  void discard_one_stretch();

  BlockSource& source_;
  uint64_t capacity_;
  uint64_t used_ = 0;
  std::vector<std::byte*> memory_;  ///< Of each block, apart from the rest so that it stays in cache.
  std::vector<std::unique_ptr<BlockSums>> sector_sums_;
  std::deque<Block> blocks_;
  std::vector<uint32_t> vacant_;     ///< Null places in `memory_`.
  absl::btree_set<uint32_t> open_;   ///< Blocks with a free frame.
  absl::btree_set<uint32_t> holed_;  ///< Blocks that may have an idle frame.
  std::deque<std::vector<FramedPage>> returned_;
  Instant discard_at_{};
};

}  // namespace pagepool
