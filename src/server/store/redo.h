#pragma once

#include <atomic>

#include "base/check.h"
#include "base/prefetch.h"
#include "server/store/memory_map.h"

namespace pagepool {

/// The only way in which a stamp, a cell or a stored page changes. It gathers the parts of one change, and
/// commit() makes them. Wherever the process is killed, the next one finds all of them or none. Only that
/// process reads the RedoSlot, so a bit that flips there does nothing to this one.
class Redo {
 public:
  Redo(const MemoryMap& map, const BlockSource& source) : map_(map), source_(source) {}

  /// For at most two frames, and once for each.
  [[gnu::always_inline]] void set_stamp(FrameId frame, const Stamp& stamp) {
    const SummedWords after(words_of(stamp));
    follow(annex_.parities.stamps, Seat(frame), map_.sound_words(frame), after);
    const uint64_t index = std::exchange(stamp_count_, stamp_count_ + 1);
    change_.frames[index] = frame;
    store_words(change_.stamps[index], after.words);
  }
  /// For the first of those frames. The bytes must stay until commit().
  void set_page(Bytes page) {
    prefetch_bytes({map_.data(change_.frames[0]), kPageSize});  // It arrives during the first copy.
    payload_ = raw(Payload::kPage);
    bytes_ = page;
    std::memmove(slot_.bytes.data(), page.data(), kPageSize);
  }
  /// Likewise.
  void set_patches(Bytes patches) {
    POOL_CHECK(patches.size() <= slot_.bytes.size(), "a write has {} bytes of patches", patches.size());
    payload_ = raw(Payload::kPatches);
    bytes_ = patches;
    copy_few_bytes(slot_.bytes.data(), patches);
  }
  /// For one cell, which now holds `before`.
  [[gnu::always_inline]] void set_cell(CellPlace place, const SummedCell& before, const SummedCell& after) {
    follow(annex_.parities.cells, Seat(place), before, after);
    has_cell_ = 1;
    change_.place = place;
    store_words(change_.cell, after.words);
  }
  /// Whether the cells that are passing belong to their heirs. It holds for later changes too.
  void set_passed(bool have_passed) { have_passed_ = have_passed ? MemoryTotals::kPassed : 0; }
  [[nodiscard]] bool have_passed() const { return have_passed_ != 0; }
  void commit();
  /// Clears the bytes that earlier changes have left in the slot. No change may be under way.
  void wipe() { slot_.bytes.fill({}); }

  /// Finishes the change in which an earlier process was killed, if it counts. False if the slot is damaged.
  [[nodiscard]] bool recover();
  /// After that, false if the memory is a copy that lacks later changes.
  [[nodiscard]] bool matches_counterfoil() const { return *source_.counterfoil == map_.root().totals.digest; }
  /// Goes on from sound memory, which has these parities. It must come before the first change.
  void resume(const Parities& parities);

  /// If the root and the counterfoil differ, and a few flips keep them from `digest`, flips those back.
  void undo_flips_in_digest(uint64_t digest);

  /// Keeps the stores before it ahead of those after it. A killed thread's stores all reach memory, so only
  /// the compiler needs telling.
  void fence() const {
    std::atomic_signal_fence(std::memory_order_seq_cst);
    if (source_.between_stores) [[unlikely]]
      source_.between_stores();
  }

 private:
  using Payload = MemoryChange::Payload;

  template <size_t kSize>
  [[gnu::always_inline]] void follow(Parity& parity, Seat seat, const SummedWords<kSize>& before,
                                     const SummedWords<kSize>& after) {
    digest_change_ = digest_change_ + digest_of_words(after.words) - digest_of_words(before.words);
    follow_change(parity, seat, before, after);
  }

  [[nodiscard]] bool is_well_formed() const;
  [[gnu::always_inline]] inline void fill_slot(uint32_t shape);
  /// It may be repeated from any point.
  void apply();
  void set_shape(MemoryChange::Shape shape);
  void update_counterfoil();

  const MemoryMap& map_;
  const BlockSource& source_;
  RedoSlot& slot_ = map_.root().redo;
  Annexes& annexes_ = map_.annexes();
  MemoryChange change_;
  Bytes bytes_;
  Annex annex_;
  // These last from one change to the next, which gives a bit time to flip.
  Voted stamp_count_;
  Voted has_cell_;
  Voted payload_;
  Voted have_passed_;
  Voted digest_change_;
};

}  // namespace pagepool
