#pragma once

#include "directory/planning/repair_planner.h"
#include "directory/term/trigger.h"

namespace pagepool::directory {

/// Follows the survivors that have had no backup, since a run can be merged without its survivor only once
/// that can no longer read. It takes `solo` and the witness off a run whose survivor knows that it has a
/// backup again, and the witness off a merge when its grants have run out, or off a survivor that it holds
/// up.
/// It also dismisses an incoming backup that the survivor cannot reach, whose grant every read would wait
/// for.
class SoloEnder {
 public:
  SoloEnder(Term& term, RepairPlanner& repairer) : term_(term), repairer_(repairer) {}

  /// Looks at a bounded number of runs.
  void run();

 private:
  /// A shard that has settled `index` knows of each of its placements up to `horizon`.
  struct Mark {
    Epoch horizon{};
    uint64_t index = 0;
  };

  [[nodiscard]] bool is_incoming_a_burden(const Placement& run) const;
  [[nodiscard]] bool is_witness_a_burden(const Placement& run) const;
  [[nodiscard]] bool has_witness_stopped(const Placement& run) const;
  [[nodiscard]] bool is_known_to_survivor(const Placement& run);

  Term& term_;
  RepairPlanner& repairer_;
  Trigger trigger_;
  bool is_busy_ = false;  ///< The last turn changed runs, so the next does not wait for a heartbeat.
  PageKey cursor_ = 0;
  absl::btree_map<ShardId, Mark> marks_;
};

}  // namespace pagepool::directory
