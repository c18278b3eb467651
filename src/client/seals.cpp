// The calls on sealed regions and their cache.
#include "client/session.h"
#include "runtime/require.h"

namespace pagepool {

void Client::seal(const Region& region) {
  impl_->call({.verb = RegionVerb::kSeal, .name = region.name, .key = page_key(region.id, 0)});
}

std::vector<Region> Client::list_sealed_regions() { return impl_->call({.verb = RegionVerb::kListSealed}); }

void Client::limit_cache(size_t bytes) { impl_->limit_cache(bytes); }

void Client::Impl::limit_cache(size_t bytes) {
  guard().check();
  const Context::Impl::Lock held = driver_.lock();
  require(!cache_.is_own(), "the cache's size must be set before the first read of a sealed region");
  cache_bytes_ = bytes;
}

CacheMemory Client::Impl::cache_memory() {
  const MappedMemory& memory = cache_.memory(cache_bytes_);
  if (!cache_.is_own()) return {.to_read = memory.bytes()};
  return {memory.bytes(), memory.bytes(), [&memory](MutableBytes part) { memory.release(part); }};
}

bool Client::Impl::read_cached(std::span<Request> batch) const {
  // Most of a cached read is its wait for memory, so a batch's reads wait together, this many at a time.
  constexpr size_t kOverlapped = 32;
  const SealedReads& sealed = core_->sealed_reads();
  const size_t under_way = std::min(batch.size(), places_);
  bool all = true;
  while (!batch.empty()) {
    const std::span<Request> group = batch.first(std::min(kOverlapped, batch.size()));
    batch = batch.subspan(group.size());
    bool any = false;
    for (const Request& request : group) {
      if (!sealed.may_serve(request, under_way)) continue;
      sealed.prefetch(request);
      any = true;
    }
    const Instant now = any ? clock_now() : kNever;
    for (Request& request : group) {
      if (request.finished()) continue;
      all = any && sealed.may_serve(request, under_way) && sealed.serve(request, now) && all;
    }
  }
  return all;
}

}  // namespace pagepool
