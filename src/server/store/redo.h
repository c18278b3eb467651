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
    follow(annex_.parities.stamps, Seat(frame), map_.sound_stamp(frame), stamp);
    const uint64_t index = std::exchange(stamp_count_, stamp_count_ + 1);
    change_.frames[index] = frame;
    copy_words(change_.stamps[index], stamp);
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
  /// For one cell.
  [[gnu::always_inline]] void set_cell(CellPlace place, const Cell& cell) {
    follow(annex_.parities.cells, Seat(place), map_.cell(place), cell);
    has_cell_ = 1;
    change_.place = place;
    copy_words(change_.cell, cell);
  }
  /// Whether the cells that are passing belong to their heirs. It holds for later changes too.
  void set_passed(bool have_passed) { have_passed_ = have_passed ? MemoryTotals::kPassed : 0; }
  [[nodiscard]] bool have_passed() const { return have_passed_ != 0; }
  void commit();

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

  template <typename StampOrCell>
  [[gnu::always_inline]] void follow(Parity& parity, Seat seat, const StampOrCell& before,
                                     const StampOrCell& after) {
    digest_change_ = digest_change_ + digest_of(after) - digest_of(before);
    follow_change(parity, seat, words_of(before), words_of(after));
  }
  template <typename StampOrCell>
  [[gnu::always_inline]] static void copy_words(StampOrCell& to, const StampOrCell& from) {
    auto* out = reinterpret_cast<std::byte*>(&to);
    const auto words = words_of(from);
#pragma GCC unroll 8
    for (size_t at = 0; at < words.size(); ++at) std::memcpy(out + at * kWordSize, &words[at], kWordSize);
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
