#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <deque>
#include <variant>
#include <vector>

#include "server/links/sessions.h"

namespace pagepool {

/// Which hosts hold this node's mappings, by extent, and the revocations under way.
class Holders {
 public:
  using RevocationId = uint64_t;

  Holders(NodeContext& context, Sessions& sessions) : context_(context), sessions_(sessions) {}

  void add(PageKey extent, LinkId link) { by_extent_[extent].insert(link); }

  /// Tells the holders of `extent` to drop their mappings of `range`, one each `interval`.
  [[nodiscard]] RevocationId revoke(PageKey extent, Range range, Duration interval);
  /// Whether every holder has acknowledged, lost its session, or been fenced.
  [[nodiscard]] bool is_done(RevocationId id) const { return !revocations_.contains(id); }
  /// Tells the holders of `extent` where pages have gone, which spares each a redirection.
  void announce(PageKey extent, const Mapping& mapping, Duration interval);

  void on_revoked(Session& session, const Revoked& revoked);
  void on_turn();
  /// Forgets all other extents, and some of the holders whose sessions have ended.
  void keep_only(const absl::btree_set<PageKey>& extents);

 private:
  struct Broadcast {
    std::variant<Revoke, Mapping> message;
    std::vector<LinkId> unsent;
    Duration interval{};
  };
  struct Revocation {
    absl::btree_set<LinkId> awaited;
    Instant deadline = kNever;  ///< Set when the last holder has been told.
  };

  [[nodiscard]] std::vector<LinkId> live_holders(PageKey extent);
  void send_some();
  void fence(LinkId link);
  void strike_off(RevocationId id, LinkId link);

  NodeContext& context_;
  Sessions& sessions_;
  absl::btree_map<PageKey, absl::btree_set<LinkId>> by_extent_;
  absl::btree_map<RevocationId, Revocation> revocations_;
  std::deque<Broadcast> broadcasts_;
  Instant next_send_{};
  RevocationId last_id_ = 0;
  PageKey pruned_to_ = 0;
};

}  // namespace pagepool
