#pragma once

#include <atomic>

#include "base/check.h"
#include "base/prefetch.h"
#include "server/store/memory_map.h"

namespace pagepool {

/// The only way in which a stamp, a cell or a stored page changes. It gathers the parts of one change in the
/// RedoSlot, and commit() makes them. Wherever the process is killed, the next one finds all of them or none.
class Redo {
 public:
  Redo(const MemoryMap& map, const BlockSource& source) : map_(map), source_(source) {}

  /// For at most two frames, and once for each.
  [[gnu::always_inline]] void set_stamp(FrameId frame, const Stamp& stamp) {
    digest_change_ += digest_of(stamp) - digest_of(map_.sound_stamp(frame));
    slot_.frames[slot_.stamp_count] = frame;
    copy_words(slot_.stamps[slot_.stamp_count++], stamp);
  }
  /// For the first of those frames.
  void set_page(Bytes page) {
    prefetch_bytes({map_.data(slot_.frames[0]), kPageSize});  // It arrives during the first copy.
    slot_.payload = RedoSlot::Payload::kPage;
    slot_.size = kPageSize;
    std::memmove(slot_.bytes.data(), page.data(), kPageSize);
  }
  /// Likewise.
  void set_patches(Bytes patches) {
    POOL_CHECK(patches.size() <= slot_.bytes.size(), "a write has {} bytes of patches", patches.size());
    slot_.payload = RedoSlot::Payload::kPatches;
    slot_.size = static_cast<uint32_t>(patches.size());
    copy_few_bytes(slot_.bytes.data(), patches);
  }
  /// For one cell.
  [[gnu::always_inline]] void set_cell(CellPlace place, const Cell& cell) {
    digest_change_ += digest_of(cell) - digest_of(map_.cell(place));
    slot_.has_cell = 1;
    slot_.place = place;
    copy_words(slot_.cell, cell);
  }
  /// Whether the cells that are passing belong to their heirs. It holds for later changes too.
  void set_passed(bool have_passed) { slot_.totals.have_passed = have_passed ? 1 : 0; }
  void commit();

  /// Finishes the change in which an earlier process was killed, if it counts. False if the slot is damaged.
  [[nodiscard]] bool recover();
  /// After that, false if the memory is a copy that lacks later changes.
  [[nodiscard]] bool matches_counterfoil() const { return *source_.counterfoil == map_.root().totals.digest; }

  /// If one of the root and the counterfoil has `digest`, and the other is off by a bit, flips that back.
  void undo_flip_in_digest(uint64_t digest);

  /// Keeps the stores before it ahead of those after it. A killed thread's stores all reach memory, so only
  /// the compiler needs telling.
  void fence() const {
    std::atomic_signal_fence(std::memory_order_seq_cst);
    if (source_.between_stores) [[unlikely]]
      source_.between_stores();
  }

 private:
  template <typename StampOrCell>
  [[gnu::always_inline]] static void copy_words(StampOrCell& to, const StampOrCell& from) {
    auto* out = reinterpret_cast<std::byte*>(&to);
    const auto words = words_of(from);
#pragma GCC unroll 8
    for (size_t at = 0; at < words.size(); ++at) std::memcpy(out + at * kWordSize, &words[at], kWordSize);
  }

  [[nodiscard]] bool is_well_formed() const;
  /// It may be repeated from any point.
  void apply();
  void clear();
  void update_counterfoil();

  const MemoryMap& map_;
  const BlockSource& source_;
  RedoSlot& slot_ = map_.root().redo;
  uint64_t digest_change_ = 0;
};

}  // namespace pagepool
