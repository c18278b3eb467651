#pragma once

#include <absl/container/btree_set.h>

#include <deque>

#include "agent/guests.h"
#include "client_core/links/shard_links.h"

namespace pagepool::agent {

/// Gives each guest a lease of its own, at no cost to the shards beyond the machine's own renewals.
///
/// The agent's clock is not trusted to run. It extends a lease only on a *voucher*: a reading of a shard's
/// clock, asked for after the guest's request came, at which the guest's last lease had not yet ended.
class GuestLeases {
 public:
  GuestLeases(Network& network, const Settings& settings, Guests& guests, ShardLinks& shards)
      : network_(network), pool_(settings), settings_(settings), guests_(guests), shards_(shards) {}

  /// The welcome waits until the machine has a lease, so that its stamp comes after a reading of some shard.
  void on_hello(Guest& guest, bool machine_has_lease, Instant now);
  /// False if no working guest would send it.
  [[nodiscard]] bool on_renew(Guest& guest, Renew request, Instant now);
  /// A shard has welcomed the agent.
  void on_welcome(ShardId shard, const ClientWelcome& welcome, Instant now);
  /// A shard has answered the agent's question number `asked`. Its clock stands in for those of the shards
  /// that this vouches for, or guests would lose their leases if it went before they had renewed twice.
  void on_renewed(ShardId shard, uint64_t asked, Instant stamp, Instant now);

  /// The leader's clock stands in for those of new shards, once it has vouched for the machine's lease there.
  void on_leaders_stamp(LeadersWord::Stamp stamp, Instant now);

  /// The directory or a shard may have named another length. Guests get the shortest that any of them names,
  /// so an agent that is cut off from the directory grants no more than a shard would.
  void follow_settings(Instant now);
  [[nodiscard]] Duration length() const { return settings_.host_lease; }

  /// When the guest's lease ends on that shard's clock. If that cannot be told, its next renewals are
  /// hurried.
  [[nodiscard]] std::optional<Instant> end_at(ShardId shard, Guest& guest, Instant now);

  /// Drops the guests whose leases have lapsed, and asks for vouchers if none has come in time.
  [[nodiscard]] Instant on_turn(Instant now);

 private:
  struct Granted {
    ClientId client{};
    GuestLease lease;
    Duration length{};
  };

  void welcome(Guest& guest, Instant now);
  [[nodiscard]] bool is_vouched_for(const Guest& guest, const Guest::Renewal& renewal, ShardId shard,
                                    Instant stamp) const;
  /// Whether the lease that this agent gave the guest on an earlier link still ran at `stamp`.
  [[nodiscard]] bool remembers_lease(const Guest& guest, ShardId shard, Instant stamp) const;
  void grant(Guest& guest, const Guest::Renewal& renewal, Instant now);
  /// Has the shard say, before it answers the link's next question, if the guest is retired.
  void check_standing(const Guest& guest, Guest::Renewal& renewal, const ShardLink& link);
  void seek_vouchers(Instant now);
  [[nodiscard]] std::vector<ShardLink*> ready_links() const;
  [[nodiscard]] Duration shortest_length() const;
  void change_length();

  Network& network_;
  const Settings& pool_;
  Settings settings_;  ///< The pool's, but with the `host_lease` that the guests were welcomed with.
  Guests& guests_;
  ShardLinks& shards_;
  ShardClocks clocks_{settings_};
  absl::btree_set<LinkId> waiting_;                 ///< The guests that await a welcome or a renewal.
  std::deque<ShardId> answered_;                    ///< The last few shards to answer, latest first.
  absl::flat_hash_map<uint64_t, Granted> granted_;  ///< By nonce. Each outlasts its guest's link.
  uint64_t leaders_term_ = 0;
  Instant seek_at_ = kNever;
  Instant change_at_ = kNever;  ///< When the guests get a new length.
  Instant sweep_at_{};
};

}  // namespace pagepool::agent
