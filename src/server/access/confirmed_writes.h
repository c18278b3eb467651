#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include "protocol/agent_messages.h"
#include "protocol/peer_messages.h"
#include "server/links/partners.h"
#include "server/node_context.h"

namespace pagepool {

/// Which writes their hosts will never send again. Those are refused, and only then are their records
/// dropped.
class ConfirmedWrites {
 public:
  explicit ConfirmedWrites(NodeContext& context) : context_(context) {}

  [[nodiscard]] bool contains(HostId host, uint64_t sequence) const;
  void learn(HostId host, Confirmation confirmation);
  /// As learn(), and remembers to pass it on to the backups.
  void learn_from_host(HostId host, Confirmation confirmation);
  /// An agent tells the backups itself, unless it says that it cannot.
  void learn_from_agent(GuestConfirmations& news);
  /// Tells `nodes` what is new, and everything on a link that is new. A host may be unable to reach them.
  void pass_on(Partners& partners, const absl::btree_set<NodeId>& nodes);

  /// Starts a pass over the write records, which on_turn() carries on.
  void start_sweep();
  void on_turn();

 private:
  NodeContext& context_;
  absl::flat_hash_map<HostId, Confirmation> by_host_;
  absl::btree_set<HostId> news_;
  absl::btree_map<HostId, Confirmation> passed_on_;
  absl::btree_set<LinkId> told_;  ///< The links that have carried all of `passed_on_`.
  bool sweeping_ = false;
};

}  // namespace pagepool
