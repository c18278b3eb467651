// Brings pages into the cache before they are needed. Nothing here changes what a store holds or finds.
#include "server/store/page_store.h"

#include "base/prefetch.h"

namespace pagepool {

// A prefetch that misses the TLB holds up the processor until the page tables have been walked. The walks
// overlap only if next to nothing comes between the prefetches.
inline void PageStore::prefetch_later(const void* address) const {
  if (waiting_.size() == waiting_.capacity()) prefetch_waiting();
  waiting_.push_back(address);
}

void PageStore::prefetch_waiting() const {
  for (const void* address : waiting_) __builtin_prefetch(address);
  waiting_.clear();
}

void PageStore::prefetch(Distance distance, Place place) const {
  if (std::exchange(waiting_at_, distance) != distance) prefetch_waiting();
  if (distance == Distance::kNext && place.use != Use::kCheck) return;
  const Chunk* chunk = chunks_.find(place.key / kChunkPages);
  if (chunk == nullptr) return;
  const uint64_t slot = place.key % kChunkPages;
  if (distance == Distance::kFar) {
    __builtin_prefetch(&chunk->present[slot / 64]);
    __builtin_prefetch(&chunk->entries);
    return;
  }
  if (!chunk->has(slot)) return;
  const size_t rank = chunk->rank(slot);
  if (rank >= chunk->entries.size()) return;  // The chunk has yet to be checked for flipped bits.
  const Entry& entry = chunk->entries[rank];
  if (distance == Distance::kMiddle) return prefetch_later(&entry);
  if (!frames_.map().has(FrameId{entry.frame})) return;
  const std::byte* page = frames_.data(entry.frame);
  if (distance == Distance::kNext) {
    constexpr size_t kSector = SectorSums::kSectorSize;
    return prefetch_bytes({page + place.offset / kSector * kSector, kSector});
  }
  prefetch_later(page + place.offset);
  prefetch_later(&frames_.map().stamp(entry.frame));
  prefetch_later(&frames_.map().stamp_sum(entry.frame));
  if (entry.summed) prefetch_later(&frames_.sector_sums(entry.frame));
  if (place.use == Use::kReadWhole) next_reads_.push_back(page);
}

// Each step's address comes from the step before, so all keys take one step at a time.
void PageStore::prefetch(const KeyGroup& keys) const {
  next_reads_.clear();
  for (const Distance distance : {Distance::kFar, Distance::kMiddle, Distance::kNear}) {
    for (const Place& place : keys) prefetch(distance, place);
  }
  prefetch_waiting();
  std::ranges::reverse(next_reads_);
  prefetch_next_read();
}

// A copy that fetches its page as it goes takes twice as long. Asking for all of the pages at once is no
// better, since the processor drops what it has no room to track.
void PageStore::prefetch_next_read() const {
  if (next_reads_.empty()) return;
  prefetch_bytes({next_reads_.back(), kPageSize});
  next_reads_.pop_back();
}

}  // namespace pagepool
