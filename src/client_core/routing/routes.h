#pragma once

#include "client_core/links/directory_session.h"
#include "client_core/links/shard_links.h"
#include "client_core/routing/locator.h"
#include "client_core/routing/mapping_cache.h"

namespace pagepool {

/// A backlog may drain, and a pause may end, without a word from the shard.
inline constexpr Duration kLookForRoom = 1ms;
/// After this long, shards that keep naming the same location are no longer taken at their word.
inline constexpr Duration kTrustingTime = 30ms;

/// The parts of a client that know the way to each page. A client that has its own links uses them alone, and
/// an agent uses them for all the clients of its machine.
struct Routes {
  /// The link for an access to a page at `location`. Null if there is none yet, and the access must wait.
  [[nodiscard]] ShardLink* choose(PageKey key, const Location& location, Instant now) const;
  /// By the shards' ids, from the first if `link` is none. Null after the last.
  [[nodiscard]] ShardLink* next_ready_after(LinkId link) const;
  /// Whether the link can carry one more attempt, whatever its shard allows.
  [[nodiscard]] bool has_room(const ShardLink& link, bool writes) const;
  [[nodiscard]] bool may_send(const ShardLink& link, bool writes, Instant now) const {
    return !link.allowance.is_used_up(now) && has_room(link, writes);
  }
  /// A shard has said that the page is not there, and its mapping is as it was. `named` if the shard also
  /// said where it is. That has been going on for `lasted`.
  void on_futile_redirection(PageKey key, bool named, Duration lasted, Instant now) const;

  /// Whether `refusal`, of an attempt under `epoch`, would be repeated until the routes change.
  [[nodiscard]] bool stands(const Answer& refusal, PageKey key, Epoch epoch) const;
  /// The page's primary is a member, but out of reach.
  [[nodiscard]] bool awaits_failover(PageKey key) const;

  Network& network;
  const Lease& lease;
  MappingCache& mappings;
  ShardLinks& shards;
  Locator& locator;
  DirectorySession& directory;
};

}  // namespace pagepool
