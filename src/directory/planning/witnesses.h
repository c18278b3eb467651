#pragma once

#include "directory/planning/chooser.h"

namespace pagepool::directory {

/// Chooses the member under whose grants a survivor with no backup reads.
class Witnesses {
 public:
  Witnesses(Term& term, Chooser& chooser) : term_(term), chooser_(chooser) {}

  /// For a survivor that has just lost its backup. There may be none.
  [[nodiscard]] ShardId find(ShardId survivor, ShardId former);
  /// For one that is solo, whose reads would stop under a witness that it cannot reach. So it probes the
  /// candidates in turn, and there is none until one has answered.
  [[nodiscard]] ShardId find_reached(ShardId survivor, ShardId former);
  void on_echoed(ShardId prober, ShardId probed);
  /// Whether a drain is to take the role from the witness, which must be a member.
  [[nodiscard]] bool is_drained_away(const Lineage& lineage);
  /// In any run.
  [[nodiscard]] bool is_drained_away(const ShardEntry& witness);

 private:
  struct Audition {
    ShardId candidate{};
    bool is_reached = false;
    Instant ends = Instant::min();
    size_t turn = 0;
  };

  /// The best first.
  [[nodiscard]] std::vector<ShardId> candidates_for(ShardId survivor, ShardId former);

  Term& term_;
  Chooser& chooser_;
  absl::btree_map<std::pair<ShardId, ShardId>, Audition> auditions_;  ///< By survivor and former replica.
};

}  // namespace pagepool::directory
