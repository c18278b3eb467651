#pragma once

#include <deque>
#include <vector>

#include "client_core/links/directory_session.h"
#include "client_core/links/shard_links.h"
#include "client_core/outcomes.h"
#include "client_core/routing/mapping_cache.h"

namespace pagepool {

/// The program's calls on regions. One is at the directory at a time, so that after a broken link only
/// the latest needs its first outcome again.
class RegionCalls {
 public:
  RegionCalls(const ClientProfile& profile, DirectorySession& directory, ShardLinks& shards,
              const Lease& lease, MappingCache& mappings, std::vector<CallResult>& results)
      : profile_(profile),
        directory_(directory),
        shards_(shards),
        lease_(lease),
        mappings_(mappings),
        results_(results) {}

  void start(CallId id, RegionCall message, Instant deadline);
  void on_enrolled() { enrolled_at_.reset(); }
  void on_members() { enrolled_at_ = enrolled_at_.value_or(shards_.order()); }
  /// Ignores a reply that is not to the current call. False if it is, and makes no sense.
  [[nodiscard]] bool on_reply(RegionReply& reply);
  /// If `tag` is the current call's, it and those behind it have their whole timeout again.
  void on_progress(uint64_t tag, Instant now);
  /// No call that changes the pool, and was made before now, is sent from now on.
  void on_lease_expired();
  void fail_all(Status status, const std::string& message);
  [[nodiscard]] Instant on_turn(Instant now) { return calls_.empty() ? kNever : advance(now); }

 private:
  struct Call {
    CallId id{};
    RegionCall message;
    Instant deadline{};
    LinkId sent_on{};
    bool has_lapsed = false;  ///< Only an answer on `sent_on` can still give its outcome.
  };

  [[nodiscard]] Instant advance(Instant now);
  [[nodiscard]] bool is_vouched_for();
  /// False if the program may hold any of these ids for another region.
  [[nodiscard]] bool note_issuers(const RegionReply& reply) const;
  void finish(Status status, std::string message, std::vector<Region> regions = {});

  const ClientProfile& profile_;
  DirectorySession& directory_;
  ShardLinks& shards_;
  const Lease& lease_;
  MappingCache& mappings_;
  std::vector<CallResult>& results_;
  std::deque<Call> calls_;  ///< Bounded by the program's threads, each of which waits for its own.
  /// ShardLinks::order() when the directory first said, on its link, which shards are not evicted.
  std::optional<uint64_t> enrolled_at_;
  LinkId sought_for_{};
};

}  // namespace pagepool
