#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <deque>
#include <vector>

#include "server/links/callers.h"

namespace pagepool {

/// Applies the writes that primaries replicate to this node.
class Backup {
 public:
  Backup(NodeContext& context, Callers& callers) : context_(context), callers_(callers) {}

  void on_replicate(LinkId link, NodeId from, const Replicate& write, Bytes page);
  /// `primary` has finished its writes with ids below `id`.
  void on_finished(NodeId primary, uint64_t id);
  /// Applies the writes that came ahead of the table.
  void on_view();
  /// Forgets the writes of nodes that share no run with this one any more.
  void keep_only(const absl::btree_set<NodeId>& named);

  /// The pages in `range` with a write that its primary may not have finished, and so may not have kept.
  [[nodiscard]] std::vector<PageKey> unfinished_in(Range range) const;

 private:
  static constexpr size_t kMaxEarly = 16384;

  struct Early {
    LinkId link{};
    NodeId from{};
    Replicate write;
    std::vector<std::byte> page;
  };
  struct Applied {
    uint64_t id = 0;
    PageKey key = 0;
  };

  [[nodiscard]] bool apply(LinkId link, NodeId from, const Replicate& write, Bytes page);

  NodeContext& context_;
  Callers& callers_;
  std::vector<Early> early_;
  absl::btree_map<NodeId, std::deque<Applied>> unfinished_;
};

}  // namespace pagepool
