#pragma once

#include <span>
#include <vector>

#include "server/store/memory_format.h"

namespace pagepool {

/// Where this process finds the parts of a shard's memory.
class MemoryMap {
 public:
  static constexpr uint32_t kFrameCells = kPageSize / sizeof(Cell);

  explicit MemoryMap(MutableBytes root) : root_(root) {}

  [[nodiscard]] Root& root() const { return *reinterpret_cast<Root*>(root_.data()); }
  /// A multiple of kFrameCells.
  [[nodiscard]] std::span<Cell> root_cells() const {
    return {reinterpret_cast<Cell*>(&root_[sizeof(Root)]),
            ((root_.size() - sizeof(Root)) / kPageSize - root_sheets()) * kFrameCells};
  }
  [[nodiscard]] size_t root_sheets() const { return root_.size() / kPageSize / 8; }
  [[nodiscard]] PageBuffer& sheet(SheetId id) const {
    return *reinterpret_cast<PageBuffer*>(
        id < kFirstRootSheet ? data(id) : root_.last((id - kFirstRootSheet + 1) * kPageSize).data());
  }
  [[nodiscard]] static BlockLabel& label(std::byte* block) { return *reinterpret_cast<BlockLabel*>(block); }

  [[nodiscard]] std::byte* data(FrameId frame) const {
    return blocks[frame / kBlockPages] + (frame % kBlockPages) * kPageSize;
  }
  [[nodiscard]] Stamp& stamp(FrameId frame) const {
    return reinterpret_cast<Stamp*>(blocks[frame / kBlockPages])[frame % kBlockPages];
  }
  [[nodiscard]] Cell& cell(CellPlace place) const {
    return reinterpret_cast<Cell*>(place.frame != kNoFrame ? data(place.frame)
                                                           : &root_[sizeof(Root)])[place.index];
  }

  [[nodiscard]] bool has(FrameId frame) const {
    return frame / kBlockPages < blocks.size() && blocks[frame / kBlockPages] != nullptr &&
           frame % kBlockPages >= kStampPages;
  }
  [[nodiscard]] bool has(CellPlace place) const {
    return place.frame == kNoFrame ? place.index < root_cells().size()
                                   : has(place.frame) && place.index < kFrameCells;
  }

  /// Calls `visit(frame, stamp)` for each frame, free or not.
  template <typename Visit>
  void for_each_frame(Visit visit) const {
    for (uint32_t number = 0; number < blocks.size(); ++number) {
      if (blocks[number] == nullptr) continue;
      const Stamp* stamps = &stamp(number * kBlockPages);
      for (uint32_t slot = kStampPages; slot < kBlockPages; ++slot)
        visit(number * kBlockPages + slot, stamps[slot]);
    }
  }

  std::vector<std::byte*> blocks;  ///< By number. Some are null.

 private:
  MutableBytes root_;
};

}  // namespace pagepool
