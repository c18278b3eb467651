#pragma once

#include "directory/planning/repair_planner.h"
#include "directory/term/last_readers.h"
#include "directory/term/trigger.h"

namespace pagepool::directory {

/// Follows the survivors that have had no backup, since a run can be merged without its survivor only once
/// nobody can read from that. It gives them witnesses, and takes away a witness or an incoming backup whose
/// grants would hold up their reads. docs/internals/protocol/recovery.md has the rules.
class SoloEnder {
 public:
  SoloEnder(Term& term, RepairPlanner& repairer) : term_(term), repairer_(repairer) {}

  /// Looks at a bounded number of runs.
  void run(LastReaders& readers);

 private:
  /// A shard that has settled `index` knows of each of its placements up to `horizon`.
  struct Mark {
    Epoch horizon{};
    uint64_t index = 0;
  };

  [[nodiscard]] bool is_incoming_a_burden(const Placement& run) const;
  [[nodiscard]] bool is_witness_a_burden(const Placement& run) const;
  [[nodiscard]] bool has_witness_stopped(const Placement& run) const;
  [[nodiscard]] bool may_survivor_serve(const Placement& run) const;
  /// None if the run needs none, or none can be had yet.
  [[nodiscard]] ShardId new_witness_for(const Placement& run);
  [[nodiscard]] bool is_known_to_survivor(const Placement& run);

  Term& term_;
  RepairPlanner& repairer_;
  Trigger trigger_;
  bool is_busy_ = false;  ///< The last turn changed runs, so the next does not wait for a heartbeat.
  PageKey cursor_ = 0;
  absl::btree_map<ShardId, Mark> marks_;
};

}  // namespace pagepool::directory
