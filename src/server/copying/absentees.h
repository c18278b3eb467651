#pragma once

#include <absl/container/btree_map.h>

#include "server/node_context.h"

namespace pagepool {

/// Tells which evicted nodes are still expected back. The copies that they left are not made again meanwhile.
class Absentees {
 public:
  explicit Absentees(NodeContext& context) : context_(context) {}

  /// A node's wait begins when this is first asked of it, and never begins again.
  [[nodiscard]] bool is_awaited(NodeId node) {
    if (!may_return(node)) return false;
    const Wait first{context_.now + context_.settings.return_wait};
    return !waits_.try_emplace(node, first).first->second.over;
  }

  /// Whether any wait has ended since the last call.
  [[nodiscard]] bool end_waits() {
    bool ended = false;
    for (auto& [node, wait] : waits_) {
      if (!wait.over && (!may_return(node) || context_.reached(wait.until))) ended = wait.over = true;
    }
    absl::erase_if(waits_, [&](const auto& entry) { return !may_return(entry.first); });
    return ended;
  }

 private:
  struct Wait {
    Instant until{};
    bool over = false;
  };

  [[nodiscard]] bool may_return(NodeId node) const {
    const auto member = context_.table.members.find(node);
    return member != context_.table.members.end() && member->second.stalled;
  }

  NodeContext& context_;
  absl::btree_map<NodeId, Wait> waits_;
};

}  // namespace pagepool
