#pragma once

#include "directory/term/term.h"
#include "directory/term/trigger.h"

namespace pagepool::directory {

/// Takes the mark `solo` off each run whose survivor has a backup again and has said that it knows so. From
/// then on it reads under that backup's grants, so the run can be merged without it.
class SoloEnder {
 public:
  explicit SoloEnder(Term& term) : term_(term) {}

  /// Looks at a bounded number of runs.
  void run();

 private:
  /// A shard that has settled `index` knows of each of its placements up to `horizon`.
  struct Mark {
    Epoch horizon{};
    uint64_t index = 0;
  };

  [[nodiscard]] bool is_known_to_survivor(const Placement& run);

  Term& term_;
  Trigger trigger_;
  PageKey cursor_ = 0;
  absl::btree_map<ShardId, Mark> marks_;
};

}  // namespace pagepool::directory
