#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <deque>
#include <vector>

#include "server/links/sessions.h"

namespace pagepool {

/// Which hosts hold this node's mappings, by extent, and the revocations under way.
class Holders {
 public:
  using RevocationId = uint64_t;

  Holders(NodeContext& context, Sessions& sessions) : context_(context), sessions_(sessions) {}

  /// Makes the host a holder, unless this node is being drained.
  [[nodiscard]] bool grant(PageKey extent, Session& session);

  /// Tells the holders of `extent` to drop their mappings of `range`, one each `interval`. A drain revokes
  /// all of this node's mappings with its first move, so that its other moves have nobody to tell.
  [[nodiscard]] RevocationId revoke(PageKey extent, Range range, Duration interval);
  /// Whether every holder has acknowledged, lost its session, or been fenced. Earlier revocations count,
  /// because their holders may have been left out of this one.
  [[nodiscard]] bool is_done(RevocationId id) const {
    return revocations_.empty() || revocations_.begin()->first > id;
  }

  /// Hosts are to learn where pages have gone, which spares each a redirection.
  void announce(const Mapping& mapping);
  /// Sends the announcements that the host has not had. Before an answer, they cost no packet of their own.
  void tell_news(Session& session) {
    if (session.announcements_told != announced_) send_news(session);
  }

  void on_revoked(Session& session, const Revoked& revoked);
  void on_turn();
  /// Forgets all other extents, and some of the holders whose sessions have ended.
  void keep_only(const absl::btree_set<PageKey>& extents);

 private:
  struct Broadcast {
    Revoke message;
    std::vector<LinkId> unsent;
    Duration interval{};
  };
  struct Revocation {
    absl::btree_set<LinkId> awaited;
    Instant deadline = kNever;  ///< Set when the last holder has been told.
  };

  [[nodiscard]] std::vector<LinkId> live_holders(PageKey extent);
  void send_some();
  void send_news(Session& session);
  void fence(LinkId link);
  void strike_off(RevocationId id, LinkId link);

  NodeContext& context_;
  Sessions& sessions_;
  absl::btree_map<PageKey, absl::btree_set<LinkId>> by_extent_;
  absl::btree_map<RevocationId, Revocation> revocations_;
  std::deque<Broadcast> broadcasts_;
  bool all_revoked_ = false;
  std::deque<Mapping> news_;  ///< The last few announcements.
  uint64_t announced_ = 0;
  Instant next_send_{};
  RevocationId last_id_ = 0;
  PageKey pruned_to_ = 0;
};

}  // namespace pagepool
