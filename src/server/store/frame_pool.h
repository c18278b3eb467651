#pragma once

#include <absl/container/btree_set.h>

#include <array>
#include <bitset>
#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "base/time.h"
#include "protocol/ids.h"
#include "server/block_source.h"

namespace pagepool {

using FrameId = uint32_t;

struct PageStamp {
  Version version;
  uint32_t checksum = 0;
};

/// One shard's page frames, each with room for a stamp. A frame's bytes mean nothing until it is written.
class FramePool {
 public:
  FramePool(BlockSource& source, uint64_t capacity) : source_(source), capacity_(capacity) {}
  ~FramePool();
  FramePool(const FramePool&) = delete;
  FramePool& operator=(const FramePool&) = delete;

  /// Empty only if the system has no memory. The capacity is for callers to respect: see full().
  [[nodiscard]] std::optional<FrameId> take();
  /// Takes constant time. tidy() does the work, so that dropping a large region stalls nobody.
  void give_back(std::vector<FrameId> frames);
  /// Returns a little freed memory to the system, and says when there is more to do.
  [[nodiscard]] Instant tidy(Instant now);

  [[nodiscard]] std::byte* data(FrameId frame) const {
    return blocks_[frame / kBlockPages]->data + (frame % kBlockPages) * kPageSize;
  }
  [[nodiscard]] PageStamp& stamp(FrameId frame) const {
    return blocks_[frame / kBlockPages]->stamps[frame % kBlockPages];
  }
  [[nodiscard]] uint64_t used() const { return used_; }
  [[nodiscard]] bool full() const { return used_ >= capacity_; }

 private:
  struct Block {
    std::byte* data = nullptr;
    std::vector<uint16_t> free;
    std::bitset<kBlockPages> idle;  ///< Free, but still taking the system's memory.
    std::array<PageStamp, kBlockPages> stamps;
  };

  [[nodiscard]] bool add_block();
  void free_some();
  void free_frame(FrameId frame);
  void discard_one_stretch();

  BlockSource& source_;
  uint64_t capacity_;
  uint64_t used_ = 0;
  std::vector<std::unique_ptr<Block>> blocks_;
  std::vector<uint32_t> vacant_;     ///< Null places in `blocks_`.
  absl::btree_set<uint32_t> open_;   ///< Blocks with a free frame.
  absl::btree_set<uint32_t> holed_;  ///< Blocks that may have an idle frame.
  std::deque<std::vector<FrameId>> returned_;
  Instant discard_at_{};
};

}  // namespace pagepool
