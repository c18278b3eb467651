#pragma once

#include "directory/balancing/round.h"
#include "directory/planning/folder.h"

namespace pagepool::directory {

/// Undoes what was only meant for a while: replicas that share a zone for want of another, and pages that
/// live apart from their extent.
class Tidier {
 public:
  Tidier(Round& round, const Folder& folder) : round_(round), folder_(folder) {}

  /// Starts what it can. True if it has found more to do, now or later.
  [[nodiscard]] bool run();

 private:
  void part_zones();
  void gather(Range extent);
  void send_home(Range range, const Placement& run, const Placement& home);
  void attempt(const Replica& replica, const NodeEntry* to);

  Round& round_;
  const Folder& folder_;
  Trigger trigger_;
  bool found_ = false;
};

}  // namespace pagepool::directory
