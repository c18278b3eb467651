#pragma once

#include <optional>
#include <vector>

#include "host/cache_gate.h"
#include "host/directory_session.h"
#include "host/mapping_cache.h"
#include "host/page_cache.h"

namespace pagepool {

/// Where a read of a page, or of a range, begins.
[[nodiscard]] inline size_t start_of_read(const Request& read) {
  return read.operation == Operation::read_range ? read.offset : 0;
}

/// Serves reads of sealed regions from the cache, and keeps the permit that this needs.
class SealedReads {
 public:
  SealedReads(Network& network, const Settings& settings, const HostProfile& profile, const Lease& lease,
              DirectorySession& directory, MappingCache& mappings)
      : network_(network),
        settings_(settings),
        profile_(profile),
        lease_(lease),
        directory_(directory),
        mappings_(mappings) {}

  /// Whether serve() is worth trying. Any thread may call these two, at any time.
  [[nodiscard]] bool may_serve(const Request& request) const { return gate_.lists(request.region); }
  /// Completes `request` if it is a read that the cache can answer. `now` was read during the program's call.
  [[nodiscard]] bool serve(Request& request, Instant now) const;

  /// Whether `request`, which is about to be sent, should fetch its whole page for keep(). It is only so if
  /// the host has heard of the seal already: an earlier read could be overtaken by a write.
  [[nodiscard]] bool wants_page_of(const Request& request);
  void keep(PageKey key, uint64_t version, Request::ConstPage page);

  /// False if no honest directory could have sent it.
  [[nodiscard]] bool on_permit(Permit permit);
  void on_recall(const Recall& recall);
  /// Lets readers know of a change to the lease.
  void follow_lease() { gate_.set_end(lease_.held() ? std::min(lease_.end(), permit_end_) : Instant::min()); }
  [[nodiscard]] Instant on_turn(Instant now) {
    follow_lease();
    return wanted_.empty() ? kNever : tend_permit(now);
  }
  /// Whether the directory may think that this host has a permit.
  [[nodiscard]] bool has_asked() const { return asked_on_ != kNoLink; }

 private:
  [[nodiscard]] bool has_memory();
  [[nodiscard]] Instant tend_permit(Instant now);

  Network& network_;
  const Settings& settings_;
  const HostProfile& profile_;
  const Lease& lease_;
  DirectorySession& directory_;
  MappingCache& mappings_;
  std::vector<uint32_t> wanted_;  ///< The sealed regions that the program has read.
  std::vector<uint32_t> permitted_;
  Instant permit_end_ = Instant::min();
  LinkId asked_on_{};
  std::optional<Instant> asked_at_;  ///< Until the answer comes.
  Instant due_ = Instant::min();
  bool memory_sought_ = false;
  std::optional<PageCacheWriter> writer_;  ///< None if another process fills the cache.
  std::optional<PageCacheReader> reader_;  ///< Set before the gate lists any region, and never again.
  CacheGate gate_;
};

}  // namespace pagepool
