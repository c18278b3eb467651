// Moves pages between two stores of one shard. Only their owner changes: the bytes stay in their frames.
#include "server/store/page_store.h"

#include <algorithm>

namespace pagepool {

/// One chunk of a store with a place for every slot, so that each of many changes takes constant time.
class PageStore::OpenChunk {
 public:
  OpenChunk(PageStore& store, uint64_t number) : store_(store), number_(number) {
    const PageKey base = number * kChunkPages;
    Chunk* chunk = store.chunks_.find(number);
    if (chunk == nullptr) return;
    auto entry = store.sound(*chunk, number).entries.begin();
    for (PageKey key = base; key < base + kChunkPages; ++key) {
      if (!chunk->has(key - base)) continue;
      store.heal(key, *entry);
      (*this)[key] = *entry++;
    }
  }

  std::optional<Entry>& operator[](PageKey key) { return slots_[key % kChunkPages]; }

  /// Puts the changes in the store.
  void close() {
    Chunk chunk{.tag = Chunk::tag_of(number_)};
    chunk.entries.reserve(std::ranges::count_if(slots_, [](const auto& slot) { return slot.has_value(); }));
    for (uint64_t slot = 0; const std::optional<Entry>& entry : slots_) {
      if (entry) {
        chunk.entries.push_back(*entry);
        chunk.present[slot / 64] |= uint64_t{1} << (slot % 64);
      }
      ++slot;
    }
    chunk.kept_sum = chunk.sum();
    if (chunk.entries.empty()) {
      store_.chunks_.erase(number_);
    } else {
      store_.chunks_.find_or_add(number_) = std::move(chunk);
    }
  }

 private:
  PageStore& store_;
  uint64_t number_;
  std::array<std::optional<Entry>, kChunkPages> slots_;
};

void PageStore::take_matching(PageStore& old, std::span<const PageVersion> wanted,
                              absl::FunctionRef<void(PageKey)> rider) {
  if (wanted.empty()) return;
  suspects_.insert(old.suspects_.lower_bound(wanted.front().key),
                   old.suspects_.upper_bound(wanted.back().key));
  while (!wanted.empty()) {
    const uint64_t number = wanted.front().key / kChunkPages;
    const auto end = std::ranges::lower_bound(wanted, (number + 1) * kChunkPages, {}, &PageVersion::key);
    const std::span<const PageVersion> in_chunk(wanted.begin(), end);
    wanted = wanted.subspan(in_chunk.size());
    if (old.chunks_.find(number) == nullptr) continue;

    OpenChunk ours(*this, number);
    OpenChunk theirs(old, number);
    for (const PageVersion& page : in_chunk) {
      if (theirs[page.key]) __builtin_prefetch(&frames_.map().stamp(theirs[page.key]->frame));
    }
    std::vector<Entry> freed;
    for (const auto& [key, version] : in_chunk) {
      std::optional<Entry>& own = ours[key];
      std::optional<Entry>& other = theirs[key];
      if (!other) continue;
      const Version offered = stamp_of(*other).version;
      const std::optional<Version> held = own ? std::optional(stamp_of(*own).version) : std::nullopt;
      // A newer version than the primary's is of a write that it has not finished, and may never finish.
      const bool is_wanted = offered == version && held < version;
      if (!is_wanted && held < offered) continue;
      const bool is_damaged = !is_wanted && own && !view(key, *own).intact();
      // An unfinished write may make a sound page of the older one.
      if (is_damaged && offered < held && view(key, *other).intact()) continue;
      rider(key);
      if (is_wanted || (is_damaged && offered == held)) {
        std::swap(own, other);
        set_stamp(*own, key, view(key, *own).stamp);
      }
      if (other) {
        frames_.redo().set_stamp(other->frame, {});
        freed.push_back(*std::exchange(other, std::nullopt));
      }
      frames_.redo().commit();
      frames_.ledger().settle();
    }
    ours.close();
    theirs.close();
    if (!freed.empty()) frames_.give_back(std::move(freed));
  }
}

}  // namespace pagepool
