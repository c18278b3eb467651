#pragma once

#include "directory/balancing/round.h"
#include "directory/planning/folder.h"

namespace pagepool::directory {

/// Undoes what was only meant for a while: replicas that share a zone for want of another, and pages that
/// live apart from their extent.
class Tidier {
 public:
  Tidier(Round& round, const Folder& folder) : round_(round), folder_(folder) {}

  /// Each starts what it can, and is true if it has found more to do, now or later.
  [[nodiscard]] bool part_zones() { return look_after(zones_, &Tidier::part_all); }
  [[nodiscard]] bool gather_extents() { return look_after(extents_, &Tidier::gather_all); }

 private:
  struct Chore {
    Trigger trigger;
    bool found = false;
  };

  [[nodiscard]] bool look_after(Chore& chore, void (Tidier::*search)());
  void part_all();
  void gather_all();
  void gather(Range extent);
  void send_home(Range range, const Placement& run, const Placement& home);
  void attempt(Replica replica, const ShardEntry* to);

  Round& round_;
  const Folder& folder_;
  Chore zones_;
  Chore extents_;
  bool found_ = false;  ///< By the search that is running.
};

}  // namespace pagepool::directory
