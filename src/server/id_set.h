#pragma once

#include <absl/container/btree_map.h>

#include <bit>

#include "base/range_map.h"

namespace pagepool {

/// A set of numbers, with a bit for each in those words that have any. Unlike a list of ranges, it stays
/// small enough for the processor's cache when every other one goes.
class IdSet {
 public:
  static constexpr uint64_t kWordIds = 64;

  [[nodiscard]] bool contains(uint64_t id) const {
    count_work();
    const auto word = words_.find(id / kWordIds);
    return word != words_.end() && (word->second >> id % kWordIds & 1U) != 0;
  }

  /// Calls `visit(range)` for what it lacks of `ids`, in order.
  void for_each_gap(Range ids, auto visit) const {
    for_each_word(ids, [&](uint64_t number, uint64_t mask) {
      const auto word = words_.find(number);
      for_each_run(number, word != words_.end() ? mask & ~word->second : mask, visit);
    });
  }

  // These call `changed(range)` for what they change, in order. No range spans two words.

  void insert(Range ids, auto changed) {
    for_each_word(ids, [&](uint64_t number, uint64_t mask) {
      uint64_t& word = words_[number];
      for_each_run(number, mask & ~std::exchange(word, word | mask), changed);
    });
  }

  void erase(Range ids, auto changed) {
    erase_if(
        ids, [](uint64_t /*first*/) { return true; }, changed);
  }

  /// Only from the words whose first ids are `chosen`.
  void erase_if(Range ids, auto chosen, auto changed) {
    if (ids.empty()) return;
    for (auto at = words_.lower_bound(ids.first / kWordIds);
         at != words_.end() && at->first * kWordIds < ids.end;) {
      auto& [number, word] = *at;
      const uint64_t mask = chosen(number * kWordIds) ? mask_of(number, ids) : 0;
      if (mask != 0) for_each_run(number, mask & std::exchange(word, word & ~mask), changed);
      at = word == 0 ? words_.erase(at) : std::next(at);
    }
  }

 private:
  /// They must overlap.
  [[nodiscard]] static uint64_t mask_of(uint64_t number, Range ids) {
    const uint64_t base = number * kWordIds;
    return (UINT64_MAX << (std::max(ids.first, base) - base)) &
           (UINT64_MAX >> (kWordIds - std::min(ids.end - base, kWordIds)));
  }

  static void for_each_word(Range ids, auto visit) {
    for (; !ids.empty(); ids.first += std::min(ids.size(), kWordIds - ids.first % kWordIds))
      visit(ids.first / kWordIds, mask_of(ids.first / kWordIds, ids));
  }

  static void for_each_run(uint64_t number, uint64_t bits, auto& visit) {
    count_work();
    for (; bits != 0; bits &= bits + (bits & -bits)) {
      const int skipped = std::countr_zero(bits);
      const uint64_t first = number * kWordIds + skipped;
      visit(Range{first, first + std::countr_one(bits >> skipped)});
    }
  }

  absl::btree_map<uint64_t, uint64_t> words_;  ///< None is zero.
};

}  // namespace pagepool
