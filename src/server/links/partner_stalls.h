#pragma once

#include <absl/container/flat_hash_map.h>

#include "protocol/health_messages.h"
#include "protocol/health_timing.h"
#include "server/node_context.h"

namespace pagepool {

/// Adds up the stalls of a node's partners. A Pong says when it was asked for, and so shows afterwards
/// whether a silence was a stall. A partner that stays silent is suspected instead.
class PartnerStalls {
 public:
  explicit PartnerStalls(const NodeContext& context) : context_(context) {}

  /// Of any message on the link that carries writes and Pings.
  void on_heard(NodeId node) {
    Partner& partner = partners_[node];
    const Instant before = std::exchange(partner.heard, context_.now);
    if (context_.now - before >= stall_of(context_.settings)) partner.silence = {before, context_.now};
  }

  void on_pong(NodeId node, Instant asked) {
    on_heard(node);
    const auto [from, to] = std::exchange(partners_[node].silence, {});
    const Duration owed = to - std::clamp(asked, from, to);
    if (owed >= stall_of(context_.settings)) stalled_[node] += owed;
  }

  /// Since the last call.
  [[nodiscard]] std::vector<Trouble> take() {
    absl::erase_if(partners_, [&](const auto& partner) { return context_.table.is_evicted(partner.first); });
    std::vector<Trouble> troubles;
    for (const auto& [node, stalled] : std::exchange(stalled_, {})) troubles.push_back({node, stalled});
    return troubles;
  }

 private:
  struct Partner {
    Instant heard{};
    std::pair<Instant, Instant> silence;  ///< The latest long one.
  };

  const NodeContext& context_;
  absl::flat_hash_map<NodeId, Partner> partners_;  ///< Its order has no effect.
  absl::btree_map<NodeId, Duration> stalled_;
};

}  // namespace pagepool
