#pragma once

#include "directory/planning/chooser.h"

namespace pagepool::directory {

/// Brings runs in line with the members: after an eviction, under a new leader, and when a place turns up for
/// a copy that had none. Then it lets go of the evicted nodes that nothing names.
class Repairer {
 public:
  Repairer(Term& term, Chooser& chooser) : term_(term), chooser_(chooser), wanting_(term.table.damaged()) {}

  void run();
  /// The run's incoming backup turned out to be full.
  void replace_incoming(Range range, const Placement& placement);

 private:
  void repair_all(const RangeSet& ranges);
  void repair(Range range, const Placement& placement);
  [[nodiscard]] NodeId recruit(uint64_t pages, NodeId beside);
  void forget_unnamed();

  Term& term_;
  Chooser& chooser_;
  RangeSet wanting_;  ///< Runs that may have a vacancy.
  uint64_t node_changes_ = 0;
  Trigger retry_;
  Trigger forget_;
  absl::btree_map<ServerId, Instant> gone_since_;
};

}  // namespace pagepool::directory
