#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "client_core/cache/cache_gate.h"
#include "client_core/cache/fetch_policy.h"
#include "client_core/cache/page_cache.h"
#include "client_core/routing/routes.h"

namespace pagepool {

/// Where a read of a page, or of a range, begins.
[[nodiscard]] inline size_t start_of_read(const Request& read) {
  return read.operation == Operation::read_range ? read.offset : 0;
}

/// Serves reads of sealed regions from the cache, and keeps the permit that this needs.
class SealedReads {
 public:
  SealedReads(const Routes& routes, const Settings& settings, const ClientProfile& profile)
      : network_(routes.network),
        settings_(settings),
        profile_(profile),
        lease_(routes.lease),
        directory_(routes.directory),
        mappings_(routes.mappings) {}

  // Any thread may call these three, at any time.

  /// Whether serve() is worth trying, for one of so many accesses that are under way together.
  [[nodiscard]] bool may_serve(const Request& request, size_t under_way) const {
    return gate_.lists(request.region) && !passes_by(request, under_way);
  }
  /// Starts to fetch from memory what serve() will copy. It needs may_serve().
  void prefetch(const Request& request) const {
    reader_.load()->prefetch(page_key(request.region, request.page), request.offset, request.length);
  }
  /// Completes `request` if it is a read that the cache can answer. `now` was read during the program's call.
  [[nodiscard]] bool serve(Request& request, Instant now) const;

  [[nodiscard]] bool has_cache_lease(uint32_t region, Instant now) const { return gate_.admits(region, now); }
  /// Whether `request`, which is about to be sent, should fetch its whole page for keep(). It is only so if
  /// the client has heard of the seal already: an earlier read could be overtaken by a write.
  [[nodiscard]] bool wants_page_of(const Request& request, size_t under_way);
  void keep(PageKey key, uint64_t version, Bytes page);

  /// False if no honest directory could have sent it.
  [[nodiscard]] bool on_permit(Permit permit);
  void on_recall(const Recall& recall);
  /// Lets readers know of a change to the lease.
  void follow_lease() { gate_.set_end(lease_.held() ? std::min(lease_.end(), permit_end_) : Instant::min()); }
  [[nodiscard]] Instant on_turn(Instant now) {
    follow_lease();
    const Instant sweep = writer_ ? writer_->keep_only(mappings_.sealed(), now) : kNever;
    return wanted_.empty() ? sweep : std::min(sweep, tend_permit(now));
  }
  /// Whether the directory may think that this client has a permit.
  [[nodiscard]] bool has_asked() const { return asked_on_ != kNoLink; }

 private:
  [[nodiscard]] bool passes_by(const Request& request, size_t under_way) const {
    return request.operation == Operation::read_range && fetches_.passes_by(request.region, under_way);
  }
  void seek_memory();
  [[nodiscard]] Instant tend_permit(Instant now);

  Network& network_;
  const Settings& settings_;
  const ClientProfile& profile_;
  const Lease& lease_;
  DirectorySession& directory_;
  MappingCache& mappings_;
  std::vector<uint32_t> wanted_;  ///< The sealed regions that the program has read.
  std::vector<uint32_t> permitted_;
  Instant permit_end_ = Instant::min();
  LinkId asked_on_{};
  std::optional<Instant> asked_at_;  ///< Until the answer comes.
  Instant due_ = Instant::min();
  const std::byte* memory_ = nullptr;
  std::optional<PageCacheWriter> writer_;                 ///< None if another process fills the cache.
  std::deque<PageCacheReader> readers_;                   ///< A thread may still be using any of them.
  std::atomic<const PageCacheReader*> reader_ = nullptr;  ///< Set before the gate lists any region.
  CacheGate gate_;
  FetchPolicy fetches_;
};

}  // namespace pagepool
