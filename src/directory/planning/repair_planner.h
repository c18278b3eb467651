#pragma once

#include "directory/planning/witnesses.h"

namespace pagepool::directory {

/// Brings runs in line with the members: after an eviction, under a new leader, and when a place turns up for
/// a copy that had none. Then it lets go of the evicted shards that nothing names.
class RepairPlanner {
 public:
  RepairPlanner(Term& term, Chooser& chooser)
      : term_(term), chooser_(chooser), wanting_(term.table.damaged()) {}

  /// Does a bounded part of what there is to do, so that the leader goes on committing and answering.
  /// `endings` is any count that changes when a shard may have been left with more room.
  void run(uint64_t endings);
  /// Whether run() has left work for the next turn.
  [[nodiscard]] bool is_behind() const { return !evicted_.empty() || !retrying_.empty(); }
  /// Until it has, runs that look sound may have a copy on an evicted shard, so nothing else is planned.
  [[nodiscard]] bool has_followed_evictions() const {
    return evicted_.empty() && shard_changes_ == term_.shard_changes();
  }
  /// The run's incoming backup, or the primary of its merge, turned out to be full or out of reach.
  /// `is_checked` is as for transition::fill_failed().
  void replace(Range range, const Placement& placement, bool primary_is_full, bool is_checked);
  /// The run has lost its incoming backup, and gets another when one can be had.
  void seek_backup(Range range) { wanting_.assign(range, {}); }
  void adopt(ShardId sender, const Adopt& request);
  [[nodiscard]] Witnesses& witnesses() { return witnesses_; }

 private:
  void follow_evictions();
  void fill_vacancies(uint64_t endings);
  /// Repairs the front of the first run in `range`, and returns the key after it.
  [[nodiscard]] PageKey repair_first(Range range);
  [[nodiscard]] std::optional<Placement> list_successors(const Placement& run) const;
  /// For a run whose former replica is restarting, and whose only room is beside its primary. Gives up to
  /// `pages` of that room to another such run, whose place then falls free with no page copied.
  [[nodiscard]] bool trade_places(const Placement& run, uint64_t pages);
  [[nodiscard]] ShardId recruit(uint64_t pages, ShardId beside, bool urgent, const Placement& run);
  /// Whether a new copy of `run` must stay out of the zone of `shard`, which has the other.
  [[nodiscard]] bool avoids_zone_of(ShardId shard, const Placement& run) const;
  /// Whether a member outside the zone of `need.beside` could take the copy.
  [[nodiscard]] bool has_place_apart(Need need) const;
  void forget_unnamed();

  Term& term_;
  Chooser& chooser_;
  Witnesses witnesses_{term_, chooser_};
  size_t runs_left_ = 0;          ///< In this turn.
  std::vector<ShardId> evicted_;  ///< The shards whose runs have yet to be looked at, from the back.
  PageKey cursor_ = 0;            ///< In the runs of the last of them.
  uint64_t shard_changes_ = 0;
  RangeSet wanting_;   ///< Runs that may have a vacancy.
  RangeSet retrying_;  ///< Those of them whose turn has come.
  Trigger retry_;
  Trigger forget_;
  absl::btree_map<ServerId, Instant> gone_since_;
};

}  // namespace pagepool::directory
