#pragma once

#include <absl/container/btree_map.h>

#include <memory>
#include <utility>
#include <vector>

#include "base/turn_work.h"
#include "server/store/flipped_bit.h"

namespace pagepool {

/// Chunks by number, in order. A table with two to four places for each chunk spares most accesses
/// a search of the tree.
template <typename Chunk>
class ChunkIndex {
  using Tree = absl::btree_map<Voted, std::unique_ptr<Chunk>>;  // A chunk that is missed reads as zeros.

 public:
  using Iterator = typename Tree::const_iterator;

  ChunkIndex() = default;
  ~ChunkIndex() = default;
  ChunkIndex(ChunkIndex&& other) noexcept {
    tree_.swap(other.tree_);
    recent_.swap(other.recent_);
  }

  [[nodiscard]] Chunk* find(uint64_t number) const {
    Recent& recent = place_of(number);
    if (recent.number == number) return recent.chunk;
    const auto it = tree_.find(number);
    if (it == tree_.end()) return nullptr;
    recent = {number, it->second.get()};
    return recent.chunk;
  }

  /// The first chunk with that number or a higher one.
  [[nodiscard]] Iterator lower_bound(uint64_t number) const { return tree_.lower_bound(number); }
  [[nodiscard]] Iterator end() const { return tree_.end(); }

  Chunk& find_or_add(uint64_t number) {
    if (Chunk* chunk = find(number)) return *chunk;
    if (recent_.size() < 2 * tree_.size()) recent_.assign(2 * recent_.size(), {});
    return *(tree_[number] = std::make_unique<Chunk>());
  }

  void erase(uint64_t number) {
    count_work();
    place_of(number) = {};
    tree_.erase(number);
  }

 private:
  struct Recent {
    Voted number = UINT64_MAX;
    Chunk* chunk = nullptr;
  };

  [[nodiscard]] Recent& place_of(uint64_t number) const { return recent_[number & (recent_.size() - 1)]; }

  Tree tree_;
  mutable std::vector<Recent> recent_ = std::vector<Recent>(256);  ///< Its size is a power of two.
};

}  // namespace pagepool
