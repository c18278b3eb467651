#pragma once

#include <absl/container/btree_map.h>

#include "client_core/links/shard_links.h"

namespace pagepool {

/// Sends accesses. Where no clock can time a read lease, and on a link that has been idle, a read goes
/// through the page's backup, which attests the primary by passing it on. The primary then need not ask the
/// backup, and answers on its own link.
///
/// A read that the backup bounces, or that stays unanswered, is sent again, straight to the primary. It keeps
/// its tag, and either answer will do.
class AttestedReads {
 public:
  AttestedReads(Network& network, const Settings& settings, const ShardLinks& shards)
      : network_(network), settings_(settings), shards_(shards) {}

  /// Sends an access that is meant for the shard of `link`, for a page whose second copy is on `backup`.
  void send(const ShardLink& link, ShardId backup, Access& access, Bytes payload, Instant now);
  void on_answer(uint64_t tag) {
    if (!reads_.empty()) reads_.erase(tag);
  }
  /// The backup could not pass the read on.
  void on_bounced(uint64_t tag, Instant now);
  [[nodiscard]] Instant on_turn(Instant now);

 private:
  struct Route {
    LinkId primary;
    LinkId backup;

    auto operator<=>(const Route&) const = default;
  };
  struct Read {
    Access access;
    Route route;
    Instant late{};
    Instant lost{};
  };

  [[nodiscard]] bool is_worth_attesting(const Access& access, const ShardLink& primary,
                                        const ShardLink& backup, Instant now) const;
  void put(LinkId link, const Access& access, Bytes payload);
  [[nodiscard]] bool doubt(ServerLinks& backup, Instant now);
  void sweep(Instant now);

  Network& network_;
  const Settings& settings_;
  const ShardLinks& shards_;
  absl::btree_map<uint64_t, Read> reads_;    ///< By tag.
  absl::btree_map<Route, Instant> avoided_;  ///< Until when, since a read did not come back that way.
  Instant sweep_at_ = kNever;
  Instant next_doubt_ = Instant::min();
  uint64_t links_closed_ = 0;
};

}  // namespace pagepool
