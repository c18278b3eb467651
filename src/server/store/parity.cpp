#include "server/store/parity.h"

#include <algorithm>

#include "server/store/memory_map.h"

namespace pagepool {
namespace {

struct Stamps {
  using Place = FrameId;
  using Words = decltype(words_of(Stamp{}));

  void for_each(auto visit) const {
    map.for_each_frame([&](FrameId frame, const Stamp& stamp) { visit(frame, words_of(stamp)); });
  }
  void set(FrameId frame, const Words& words) const { map.set_stamp(frame, std::bit_cast<Stamp>(words)); }

  const MemoryMap& map;
};

struct Cells {
  using Place = CellPlace;
  using Words = decltype(words_of(Cell{}));

  void for_each(auto visit) const {
    const auto visit_all = [&](FrameId frame, size_t count) {
      for (CellPlace place{frame}; place.index < count; ++place.index)
        visit(place, words_of(map.cell(place)));
    };
    visit_all(kNoFrame, map.root_cells().size());
    map.for_each_frame([&](FrameId frame, const Stamp& stamp) {
      if (stamp.owner == Stamp::kLedger) visit_all(frame, MemoryMap::kFrameCells);
    });
  }
  void set(CellPlace place, const Words& words) const { map.cell(place) = std::bit_cast<Cell>(words); }

  const MemoryMap& map;
};

template <typename Items>
Parity parity_of(const Items& items) {
  Parity parity;
  items.for_each([&](auto place, const Items::Words& words) {
    if (words != typename Items::Words{})
      follow_change(parity, Seat(place), SummedWords(typename Items::Words{}), SummedWords(words));
  });
  return parity;
}

template <typename Items>
class Restoration {
 public:
  Restoration(Items items, const Parity& kept) : items_(items), kept_(kept) {}

  std::optional<Parity> run() {
    if (fits(found_)) return found_;
    locate();
    if (suspects_.empty() || suspects_.size() > 2) return std::nullopt;
    if (try_split(flipped())) return found_;
    for (size_t column = 0; column < Columns{}.size(); ++column) {
      for (uint64_t bit = 1; bit != 0; bit <<= 1U) {
        for (Columns in_first : {Columns{}, flipped()}) {
          in_first[column] ^= bit;
          if (try_split(in_first)) return found_;
        }
      }
    }
    return std::nullopt;
  }

 private:
  using Columns = decltype(Parity::columns);
  using Suspect = std::pair<typename Items::Place, typename Items::Words>;

  /// Damage to the items moves all moments, or by chance all but the first. So if two agree, what differs is
  /// damage to the kept parity.
  [[nodiscard]] bool fits(const Parity& parity) const {
    size_t agreeing = 0;
    for (size_t at = 0; at < parity.moments.size(); ++at)
      agreeing += parity.moments[at] == kept_.moments[at] ? 1 : 0;
    return agreeing >= 2;
  }

  [[nodiscard]] Columns flipped(const Parity& parity) const {
    Columns columns{};
    std::ranges::transform(kept_.columns, parity.columns, columns.begin(), std::bit_xor{});
    return columns;
  }
  [[nodiscard]] Columns flipped() const { return flipped(found_); }

  // One damaged item makes the moments' shortfalls a geometric series, whose ratio is its weight. Taking the
  // series of a damaged item's weight out therefore leaves nothing, or the series of the other damaged item.
  void locate() {
    std::array<uint64_t, 4> shortfalls{};
    std::ranges::transform(kept_.moments, found_.moments, shortfalls.begin(), std::minus{});
    std::vector<Suspect> alone;
    items_.for_each([&](auto place, const auto& words) {
      const uint64_t weight = Seat(place).weight;
      const auto left = [&](size_t at) { return shortfalls[at + 1] - weight * shortfalls[at]; };
      // One of the kept moments may be damaged too.
      if (left(0) == 0 || left(2) == 0) alone.emplace_back(place, words);
      if (suspects_.size() <= 2 && left(0) * left(2) == left(1) * left(1))
        suspects_.emplace_back(place, words);
    });
    if (!alone.empty()) suspects_ = alone;
  }

  /// Flips those bits in the first suspect and the rest in the second, if the parity then fits.
  bool try_split(Columns bits) {
    Parity parity = found_;
    std::vector<Suspect> restored = suspects_;
    for (auto& [place, words] : restored) {
      const Seat seat(place);
      const auto damaged = words;
      for (size_t at = 0; at < words.size(); ++at) words[at] ^= bits[seat.column + at];
      follow_change(parity, seat, SummedWords(damaged), SummedWords(words));
      bits = flipped(parity);
    }
    if (!fits(parity)) return false;
    for (const auto& [place, words] : restored) items_.set(place, words);
    found_ = parity;
    return true;
  }

  Items items_;
  Parity kept_;
  Parity found_ = parity_of(items_);
  std::vector<Suspect> suspects_;
};

}  // namespace

Parities parities_of(const MemoryMap& map) { return {parity_of(Stamps{map}), parity_of(Cells{map})}; }

std::optional<Parity> restore_stamps(const MemoryMap& map) {
  return Restoration(Stamps{map}, map.annexes().present.parities.stamps).run();
}

std::optional<Parity> restore_cells(const MemoryMap& map) {
  return Restoration(Cells{map}, map.annexes().present.parities.cells).run();
}

}  // namespace pagepool
