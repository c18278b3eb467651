#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <array>
#include <deque>
#include <vector>

#include "server/links/sessions.h"

namespace pagepool {

/// Which clients hold this shard's mappings, by extent, and the revocations under way.
class Holders {
 public:
  using RevocationId = uint64_t;

  Holders(ShardContext& context, Sessions& sessions) : context_(context), sessions_(sessions) {}

  /// Makes the client a holder, unless the run is moving or has been revoked ahead of its move.
  [[nodiscard]] bool grant(const RangeMap<Placement>::Entry& run, const Session& session);

  /// Tells the holders to drop their mappings of `range`, which is about to move, one each `interval`, and no
  /// faster than they answer. In a drain it also covers the runs that will move next, up to
  /// Settings::move_range_pages in all, and their moves then wait for this revocation.
  [[nodiscard]] RevocationId revoke(Range range, Duration interval);
  /// Whether every holder has acknowledged, lost its session, or been barred. Earlier revocations count,
  /// because their holders may have been left out of this one.
  [[nodiscard]] bool is_done(RevocationId id) const {
    return revocations_.empty() || revocations_.begin()->first > id;
  }

  /// Clients are to learn where pages have gone, which spares each a redirection.
  void announce(const Mapping& mapping);
  /// Sends the announcements that the client has not had. Before an answer, they cost no packet of their own.
  void tell_news(Session& session) {
    if (session.announcements_told != announced_) send_news(session);
  }

  void on_revoked(Session& session, const Revoked& revoked);
  void on_turn();
  /// Forgets some of the other extents, and some of the holders whose sessions have ended.
  void keep_only(const absl::btree_map<PageKey, uint64_t>& extents);

 private:
  struct Broadcast {
    Revoke message;
    std::vector<LinkId> unsent;
    Duration interval{};
    Duration gap{};  ///< How long an answer is waited for before the next holder is told.
  };
  struct Unanswered {
    LinkId link{};
    Instant awaited_until{};
  };
  struct Revocation {
    absl::btree_set<LinkId> awaited;
    Instant deadline = kNever;  ///< Set when the last holder has been told.
  };

  void forget_ended(absl::btree_set<LinkId>& links);
  /// Of the extents that `range` touches.
  [[nodiscard]] std::vector<LinkId> live_holders(Range range);
  [[nodiscard]] Range with_next_to_move(Range range) const;
  void send_some();
  void send_news(Session& session);
  void bar(LinkId link);
  void cross_off(RevocationId id, LinkId link);

  ShardContext& context_;
  Sessions& sessions_;
  absl::btree_map<PageKey, absl::btree_set<LinkId>> by_extent_;
  absl::btree_map<RevocationId, Revocation> revocations_;
  std::deque<Broadcast> broadcasts_;
  /// All shards of a drained server revoke at once, and their holders would fill its port. So answers set the
  /// pace.
  std::array<Unanswered, 2> unanswered_{};
  RangeMap<bool> revoked_ahead_;  ///< Granted to nobody until the drain ends or pauses.
  std::deque<Mapping> news_;      ///< The last few announcements.
  uint64_t announced_ = 0;
  Instant next_send_{};
  RevocationId last_id_ = 0;
  PageKey checked_to_ = 0;
  PageKey pruned_to_ = 0;
};

}  // namespace pagepool
