// Rebuilds the indexes of a shard's stores from the stamps that an earlier process left.
#include "server/store/page_store.h"

#include "base/prefetch.h"

namespace pagepool {

// Pages lie in the order of their first writes, so each step misses the cache. A block's pages take each step
// together, and the waits overlap.
template <typename Step>
void PageStore::for_each_block(FramePool& frames, std::span<PageStore* const> stores, Step step) {
  std::vector<Found> found;
  PageStore* store = stores.front();
  frames.map().for_each_frame([&](FrameId frame, const Stamp& stamp) {
    if (stamp.owner != raw(store->owner_)) {
      const auto other = std::ranges::find(stores, ShardId{stamp.owner}, &PageStore::owner_);
      if (other != stores.end()) store = *other;
    }
    if (stamp.owner == raw(store->owner_)) {
      Chunk& chunk = store->find_or_add(stamp.key / kChunkPages);
      prefetch_object(chunk);
      found.push_back({&chunk, frame, static_cast<uint32_t>(stamp.key % kChunkPages)});
      if (stamp.is_suspect != 0) store->suspects_.insert(stamp.key);
    }
    if (frame % kBlockPages != kBlockPages - 1) return;
    step(std::span(found));
    found.clear();
  });
}

void PageStore::recover(FramePool& frames, std::span<PageStore* const> stores) {
  if (stores.empty()) return;
  for_each_block(frames, stores, [](std::span<Found> pages) {
    for (const auto& [chunk, frame, slot] : pages) {
      POOL_CHECK(!chunk->has(slot), "frame {} holds a page that its owner has in another", frame);
      chunk->present[slot / 64] |= uint64_t{1} << (slot % 64);
    }
  });
  for_each_block(frames, stores, [](std::span<Found> pages) {
    for (auto& [chunk, frame, place] : pages) {
      if (chunk->entries.empty()) {
        chunk->entries.resize(chunk->rank(kChunkPages));
        chunk->kept_sum = chunk->sum();
      }
      place = static_cast<uint32_t>(chunk->rank(place));
      __builtin_prefetch(&chunk->entries[place]);
    }
    for (const auto& [chunk, frame, place] : pages) chunk->entries[place] = {.frame = frame};
  });
}

}  // namespace pagepool
