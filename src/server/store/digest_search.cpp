#include "server/store/digest_search.h"

#include "protocol/frame.h"

namespace pagepool {
namespace {

/// Calls `visit` with each value that differs from `item` in one bit.
template <typename StampOrCell, typename Visit>
void for_each_neighbour(const StampOrCell& item, Visit visit) {
  const auto words = words_of(item);
  if (words == decltype(words){}) return;  // Most are unused.
#pragma GCC unroll 8
  for (size_t at = 0; at < words.size(); ++at) {
    for (uint64_t bit = 1; bit != 0; bit <<= 1U) {
      auto flipped = words;
      flipped[at] ^= bit;
      visit(flipped);
    }
  }
}

/// The digest hashes each 16 bytes apart, wherever they are. So if a flip makes them equal to those of a
/// sound stamp or cell, the same flip in that one explains the digest too.
class Search {
 public:
  Search(const MemoryMap& map, uint64_t shortfall) : map_(map), shortfall_(shortfall) {}

  bool run() {
    for (Cell& cell : map_.root_cells()) try_cell(cell);
    map_.for_each_frame([&](FrameId frame, const Stamp& stamp) {
      if (!proven_.empty()) return;
      try_stamp(frame, stamp);
      if (stamp.owner != Stamp::kLedger) return;
      for (Cell& cell : cells_in(frame)) try_cell(cell);
    });
    if (proven_.empty() && may_be_in_a_key_) return false;
    const auto& best = proven_.empty() ? possible_ : proven_;
    if (best.size() == 1) best.front()();
    return best.size() == 1;
  }

 private:
  [[nodiscard]] std::span<Cell> cells_in(FrameId frame) const {
    return {&map_.cell({frame, 0}), MemoryMap::kFrameCells};
  }

  void try_cell(Cell& cell) {
    const uint64_t wanted = digest_of(cell) + shortfall_;
    for_each_neighbour(cell, [&](const auto& words) {
      if (digest_of_words(words) != wanted) return;
      if (std::bit_cast<Cell>(words).kind == NoteKind::kMore && words[0] != 0) return;  // It has no owner.
      // No cell is written without words.
      (cell.size == 0 ? proven_ : possible_).emplace_back([&cell, words] {
        cell = std::bit_cast<Cell>(words);
      });
    });
  }

  void try_stamp(FrameId frame, const Stamp& stamp) {
    const uint64_t wanted = digest_of(stamp) + shortfall_;
    for_each_neighbour(stamp, [&](const auto& words) {
      if (digest_of_words(words) == wanted) judge(frame, stamp, std::bit_cast<Stamp>(words));
    });
    if (!std::has_single_bit(stamp.owner ^ Stamp::kLedger)) return;
    // If the frame was the ledger's, its cells have been left out too.
    Stamp earlier = stamp;
    earlier.owner = Stamp::kLedger;
    uint64_t digest = digest_of(earlier);
    for (const Cell& cell : cells_in(frame)) digest += digest_of(cell);
    if (digest == wanted) judge(frame, stamp, earlier);
  }

  [[gnu::cold]] void judge(FrameId frame, const Stamp& stamp, Stamp earlier) {
    const auto undo = [this, frame, earlier] { map_.set_stamp(frame, earlier); };
    if (earlier.owner == 0 || earlier.owner == Stamp::kSheet) {
      if (earlier == Stamp{.owner = earlier.owner}) proven_.emplace_back(undo);
    } else if (earlier.owner == Stamp::kLedger) {
      if (earlier == Stamp{.key = earlier.key, .owner = Stamp::kLedger}) possible_.emplace_back(undo);
    } else if (earlier.key == stamp.key) {
      possible_.emplace_back(undo);
    } else if (page_checksum(earlier.key, {map_.data(frame), kPageSize}) == earlier.checksum) {
      proven_.emplace_back(undo);
    } else if (page_checksum(stamp.key, {map_.data(frame), kPageSize}) != stamp.checksum) {
      may_be_in_a_key_ = true;
    }
  }

  const MemoryMap& map_;
  uint64_t shortfall_;
  bool may_be_in_a_key_ = false;  ///< Of a page whose bytes are damaged too.
  /// Each undoes a flip that explains the digest. It is proven if what is there now cannot be right.
  std::vector<std::function<void()>> proven_, possible_;
};

}  // namespace

bool undo_flip_by_digest(const MemoryMap& map, uint64_t shortfall) { return Search(map, shortfall).run(); }

}  // namespace pagepool
