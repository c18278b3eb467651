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

/// The digest's hash is nearly linear, so damage in one place can look like a flip in a sound stamp or cell.
/// A flip that explains the digest therefore needs other evidence too.
class Search {
 public:
  Search(const MemoryMap& map, uint64_t shortfall) : map_(map), shortfall_(shortfall) {}

  bool run() {
    for (uint64_t id = 0; Cell & cell : map_.root_cells()) try_cell(id++, cell);
    map_.for_each_frame([&](FrameId frame, const Stamp& stamp) {
      if (stamp.owner != Stamp::kLedger) return;
      groups_.push_back(stamp.key);
      for (uint64_t id = stamp.key * MemoryMap::kFrameCells; Cell & cell : cells_in(frame))
        try_cell(id++, cell);
    });
    for (const auto& [id, cell] : blank_) {
      if (std::ranges::count(linked_, id) == 0) proven_.emplace_back([unused = cell] { *unused = {}; });
    }
    map_.for_each_frame([&](FrameId frame, const Stamp& stamp) {
      if (proven_.empty()) try_stamp(frame, stamp);
    });
    if (proven_.empty() && in_versions_.size() == 1 && !may_be_elsewhere_ && are_pages_intact())
      proven_ = in_versions_;
    if (proven_.size() == 1) proven_.front()();
    return proven_.size() == 1;
  }

 private:
  [[nodiscard]] std::span<Cell> cells_in(FrameId frame) const {
    return {&map_.cell({frame, 0}), MemoryMap::kFrameCells};
  }
  [[nodiscard]] bool is_intact(FrameId frame, const Stamp& stamp) const {
    return page_checksum(stamp.key, {map_.data(frame), kPageSize}) == stamp.checksum;
  }
  [[nodiscard]] bool is_owned(const Stamp& stamp) const {
    return std::ranges::count(members_, ShardId{stamp.owner}) > 0;
  }
  [[nodiscard]] bool are_pages_intact() const {
    bool are_intact = true;
    map_.for_each_frame([&](FrameId frame, const Stamp& stamp) {
      are_intact = are_intact && (!is_owned(stamp) || is_intact(frame, stamp));
    });
    return are_intact;
  }

  void try_cell(uint64_t id, Cell& cell) {
    if (cell.has_next != 0 && cell.size != 0) linked_.push_back(cell.next);
    if (cell.kind == NoteKind::kMember) members_.push_back(cell.owner);
    const uint64_t wanted = digest_of(cell) + shortfall_;
    for_each_neighbour(cell, [&](const auto& words) {
      if (digest_of_words(words) != wanted) return;
      may_be_elsewhere_ = true;
      if (words == words_of(Cell{})) blank_.emplace_back(id, &cell);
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
      const size_t first = map_.root_cells().size() / MemoryMap::kFrameCells;
      const Range places{first, first + groups_.size() + (stamp.owner == Stamp::kLedger ? 0 : 1)};
      const bool is_missing = places.contains(earlier.key) && std::ranges::count(groups_, earlier.key) == 0;
      if (earlier == Stamp{.key = earlier.key, .owner = Stamp::kLedger} &&
          (is_missing || (stamp.owner == earlier.owner && stamp.key == earlier.key)))
        proven_.emplace_back(undo);
    } else if (earlier.key != stamp.key || earlier.checksum != stamp.checksum) {
      if (is_intact(frame, earlier)) proven_.emplace_back(undo);
    } else if (earlier.owner == stamp.owner) {
      in_versions_.emplace_back(undo);
    } else {
      may_be_elsewhere_ = true;
      if (is_owned(earlier) && !is_owned(stamp)) proven_.emplace_back(undo);
    }
  }

  const MemoryMap& map_;
  uint64_t shortfall_;
  std::vector<ShardId> members_;
  std::vector<CellId> linked_;                     ///< The cells that another leads to.
  std::vector<std::pair<uint64_t, Cell*>> blank_;  ///< Those that explain the digest if they were all zeros.
  std::vector<PageKey> groups_;                    ///< The places of the ledger's frames.
  /// Each undoes a flip that explains the digest, where what is there now cannot be right.
  std::vector<std::function<void()>> proven_;
  /// A version has no such proof, but is hashed with a key or a checksum that other stamps lack.
  std::vector<std::function<void()>> in_versions_;
  bool may_be_elsewhere_ = false;
};

/// Whether flips in the key, and perhaps one in the checksum, are all that is wrong with a page that fails
/// it.
bool fits_another_key(const Stamp& stamp, Bytes page) {
  constexpr uint64_t kPastTheSeed = uint64_t{1} << 32U;  // The key's halves are folded into one.
  for (uint64_t one = 1; one < kPastTheSeed; one <<= 1U) {
    if (std::popcount(page_checksum(stamp.key ^ one, page) ^ stamp.checksum) < kMostFlips) return true;
    for (uint64_t other = 1; other < one; other <<= 1U) {
      if (page_checksum(stamp.key ^ one ^ other, page) == stamp.checksum) return true;
    }
  }
  return false;
}

}  // namespace

bool has_flipped_key(const MemoryMap& map, std::span<const ShardId> members) {
  bool is_found = false;
  map.for_each_frame([&](FrameId frame, const Stamp& stamp) {
    if (is_found || stamp.is_suspect != 0 || std::ranges::count(members, ShardId{stamp.owner}) == 0) return;
    const Bytes page(map.data(frame), kPageSize);
    is_found = page_checksum(stamp.key, page) != stamp.checksum && fits_another_key(stamp, page);
  });
  return is_found;
}

bool undo_flip_by_digest(const MemoryMap& map, uint64_t shortfall) { return Search(map, shortfall).run(); }

}  // namespace pagepool
