#pragma once

#include "directory/planning/chooser.h"

namespace pagepool::directory {

/// Gives a server that has come back with its memory the runs that still lack the copy that it had. That
/// needs no room, and only the pages that differ are sent.
class Returns {
 public:
  Returns(Term& term, Chooser& chooser) : term_(term), chooser_(chooser) {}

  /// Does a bounded part of what there is to do.
  void run();
  [[nodiscard]] bool is_behind() const { return !returned_.empty(); }

 private:
  /// The successor of the other whole copy, if `successor` can work with it.
  [[nodiscard]] ShardId mate_of(ShardId retained, const ShardEntry& successor, const Lineage& lineage) const;
  /// The successor of the evicted shard, if it has one and its whole server is ready.
  [[nodiscard]] const ShardEntry* ready_successor(const ShardEntry& former);
  void readmit(const ShardEntry& successor, Range range, const Placement& run);
  void resume(ShardId retained, const ShardEntry& successor, Range range, const Placement& run);
  void prune(ShardId retained, const ShardEntry& successor, Range range, const Placement& run);
  [[nodiscard]] bool suits(const ShardEntry& successor, Range range, const Placement& run) const;

  Term& term_;
  Chooser& chooser_;
  Trigger trigger_;
  std::vector<ShardId> returned_;  ///< The evicted shards whose runs have yet to be looked at, from the back.
  PageKey cursor_ = 0;             ///< In the runs of the last of them.
};

}  // namespace pagepool::directory
