#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <bitset>
#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "base/time.h"
#include "server/store/drafts.h"
#include "server/store/sector_sums.h"

namespace pagepool {

/// A frame that holds a page.
struct FramedPage {
  FrameId frame : 31 = kNoFrame;
  bool summed : 1 = false;  ///< Whether the frame's SectorSums are those of this page.
};

/// One shard's lasting memory: its frames, and the Redo, Ledger and Drafts that all its ids share. A frame's
/// bytes mean nothing until it has a stamp. Destroying the pool leaves the memory as it is, as a kill would.
class FramePool {
 public:
  /// Unless the source's memory is new, recover_memory() must come next.
  FramePool(BlockSource& source, uint64_t capacity) : source_(source), capacity_(capacity) {}
  ~FramePool() = default;
  FramePool(const FramePool&) = delete;
  FramePool& operator=(const FramePool&) = delete;

  /// Empty only if the system has no memory. The capacity is for callers to respect: see full().
  [[nodiscard]] std::optional<FrameId> take();
  /// Starts to bring into the cache the frame that take() is likely to give after `ahead` others.
  void prefetch_free(size_t ahead) const;
  /// Takes constant time. tidy() does the work, so that dropping a large region stalls nobody. Until then a
  /// new process would find the pages. They are `owner`'s, and all that it has of at most kBlockPages `keys`.
  void give_back(std::vector<FramedPage> pages, ShardId owner = kNoShard, Range keys = {});
  /// Sees to it that no process will find the pages in `range` that `owner` has given back.
  void finish_freeing(ShardId owner, Range range);
  /// These do not count as used.
  [[nodiscard]] std::optional<FrameId> take_for_notes();
  void give_back_from_notes(FrameId frame) {
    ++spare_;
    free_frame(frame);
  }

  /// Has the memory for `frames` made ready.
  void expect(uint64_t frames) { source_.expect(std::min(frames, capacity_) / kBlockFrames); }
  /// Whether a few chunks of a copy can be stored without a page fault.
  [[nodiscard]] bool has_resident_room() const {
    return spare_ >= kBlockPages / 4 || source_.has_resident_block();
  }
  /// Returns a little freed memory to the system, and says when there is more to do.
  [[nodiscard]] Instant tidy(Instant now);
  /// Undoes flipped bits in the next few labels, stamps and cells, used or not, so that they do not add up to
  /// more than a new process can undo. Also clears some of what freed pages have left outside their frames.
  void patrol();

  [[nodiscard]] std::byte* data(FrameId frame) const { return map_.data(frame); }
  [[nodiscard]] const Stamp& stamp(FrameId frame) const { return map_.sound_stamp(frame); }
  [[nodiscard]] const MemoryMap& map() const { return map_; }
  [[nodiscard]] Redo& redo() { return redo_; }
  [[nodiscard]] Ledger& ledger() { return ledger_; }
  [[nodiscard]] Drafts& drafts() { return drafts_; }

  /// They take memory only in blocks whose pages have had small operations.
  [[nodiscard]] SectorSums& sector_sums(FrameId frame) {
    auto& block = sector_sums_[frame / kBlockPages];
    if (!block) block = std::make_unique<BlockSums>();
    return (*block)[frame % kBlockPages];
  }

  [[nodiscard]] uint64_t used() const { return used_; }
  [[nodiscard]] bool full() const { return used_ >= capacity_; }

  /// Maps the blocks of an earlier process. count_frames() or wipe() must follow.
  void inherit_blocks();
  /// Takes the frames of the ledger, of drafts and of `owners` to be in use, and frees the rest.
  void count_frames(std::span<const ShardId> owners);
  /// Releases those blocks, and empties the root.
  void wipe();

 private:
  friend class FlippedBits;

  struct Block {
    std::vector<uint16_t> free;
    std::bitset<kBlockPages> idle;  ///< Free, but still taking the system's memory.
    std::bitset<kBlockPages> bare;  ///< Free, and perhaps discarded.
  };
  using BlockSums = std::array<SectorSums, kBlockPages>;
  struct Batch {
    std::vector<FramedPage> pages;
    Range keys;
  };
  using Returned = absl::btree_multimap<std::pair<ShardId, PageKey>, Batch>;

  [[nodiscard]] bool is_free(uint32_t index, uint16_t slot) const;
  /// For a block in whose list of free frames a bit has flipped.
  void relist_free(uint32_t index);
  [[nodiscard]] bool add_block();
  [[nodiscard]] bool is_vacant(uint32_t number) const;
  void undo_flips_in_label(std::byte* block) const;
  void release_block(uint32_t index);
  /// Frees at most the last `most` pages. Returns the batch, or the next if it is gone.
  Returned::iterator free_some(Returned::iterator batch, size_t most = SIZE_MAX);
  void free_frame(FrameId frame);
  void clear_stamp(FrameId frame);
  /// Returns how many pages it had.
  size_t discard_one_stretch();
  void begin_wipe();

  BlockSource& source_;
  MemoryMap map_{source_.root()};
  Redo redo_{map_, source_};
  Ledger ledger_{*this, map_, redo_};
  Drafts drafts_{*this, map_};
  uint64_t capacity_;
  uint64_t used_ = 0;
  uint64_t spare_ = 0;  ///< Frames in the blocks that are free, or have been given back.
  std::vector<std::unique_ptr<BlockSums>> sector_sums_;
  std::deque<Block> blocks_;
  std::vector<uint32_t> vacant_;     ///< The numbers that have no block.
  absl::btree_set<uint32_t> open_;   ///< Blocks with a free frame.
  absl::btree_set<uint32_t> holed_;  ///< Blocks that may have an idle frame.
  Returned returned_;
  Instant discard_at_{};
  FrameId patrolled_ = 0;
  bool is_wiping_ = false;
};

}  // namespace pagepool
