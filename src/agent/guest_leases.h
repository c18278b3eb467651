#pragma once

#include <absl/container/btree_set.h>

#include <deque>

#include "agent/guests.h"
#include "host/node_links.h"

namespace pagepool::agent {

/// Gives each guest a lease of its own, at no cost to the nodes beyond the machine's own renewals.
///
/// The agent's clock is not trusted to run. It extends a lease only on a *voucher*: a reading of a node's
/// clock, asked for after the guest's request came, at which the guest's last lease had not yet ended.
class GuestLeases {
 public:
  GuestLeases(Network& network, const Settings& settings, Guests& guests, NodeLinks& nodes)
      : network_(network), settings_(settings), guests_(guests), nodes_(nodes), clocks_(settings) {}

  /// The welcome waits until the machine has a lease, so that its stamp comes after a reading of some node.
  void on_hello(Guest& guest, bool machine_has_lease, Instant now);
  /// False if no working guest would send it.
  [[nodiscard]] bool on_renew(Guest& guest, Renew request, Instant now);
  /// A node has welcomed the agent.
  void on_stamp(NodeId node, Instant stamp, Instant now) { clocks_.observe(node, stamp, now); }
  /// A node has answered the agent's question number `asked`.
  void on_renewed(NodeId node, uint64_t asked, Instant stamp, Instant now);

  /// When the guest's lease ends on that node's clock. If that cannot be told, its next renewals are hurried.
  [[nodiscard]] std::optional<Instant> end_at(NodeId node, Guest& guest, Instant now);

  /// Drops the guests whose leases have lapsed, and asks for vouchers if none has come in time.
  [[nodiscard]] Instant on_turn(Instant now);

 private:
  void welcome(Guest& guest, Instant now);
  [[nodiscard]] bool is_vouched_for(const Guest& guest, const Guest::Renewal& renewal, NodeId node,
                                    Instant stamp) const;
  void grant(Guest& guest, const Guest::Renewal& renewal, Instant now);
  void seek_vouchers(Instant now);

  Network& network_;
  const Settings& settings_;
  Guests& guests_;
  NodeLinks& nodes_;
  NodeClocks clocks_;
  absl::btree_set<LinkId> waiting_;  ///< The guests that await a welcome or a renewal.
  std::deque<NodeId> answered_;      ///< The last few nodes to answer, latest first.
  Instant seek_at_ = kNever;
  Instant sweep_at_{};
};

}  // namespace pagepool::agent
