#pragma once

#include <absl/container/btree_map.h>

#include "server/shard_context.h"

namespace pagepool {

/// Tells which evicted shards are still expected back. The copies that they left are not made again
/// meanwhile.
class Absentees {
 public:
  explicit Absentees(ShardContext& context) : context_(context) {}

  [[nodiscard]] bool may_return(ShardId shard) const {
    const auto member = context_.table.members.find(shard);
    return member != context_.table.members.end() && member->second.stalled;
  }

  /// A shard's wait begins when this is first asked of it, and never begins again.
  [[nodiscard]] bool is_awaited(ShardId shard) {
    if (!may_return(shard)) return false;
    return !waits_.try_emplace(shard, Wait{context_.now}).first->second.over;
  }

  /// Whether any wait has ended since the last call.
  [[nodiscard]] bool end_waits() {
    bool ended = false;
    for (auto& [shard, wait] : waits_) {
      // The directory times a planned absence.
      if (may_return(shard) && context_.table.members.at(shard).awaited)
        wait.began = context_.now + context_.settings.grace();
      if (!wait.over && (!may_return(shard) || context_.reached(wait.began + context_.settings.return_wait)))
        ended = wait.over = true;
    }
    absl::erase_if(waits_, [&](const auto& entry) { return !may_return(entry.first); });
    return ended;
  }

 private:
  struct Wait {
    Instant began{};
    bool over = false;
  };

  ShardContext& context_;
  absl::btree_map<ShardId, Wait> waits_;
};

}  // namespace pagepool
