#pragma once

#include "directory/planning/chooser.h"

namespace pagepool::directory {

/// Gives a server that has come back with its memory the runs that still lack the copy that it had. Its
/// primaries then send it only the pages that differ.
class Returns {
 public:
  Returns(Term& term, Chooser& chooser) : term_(term), chooser_(chooser) {}

  /// Does a bounded part of what there is to do.
  void run();
  [[nodiscard]] bool is_behind() const { return !returned_.empty(); }

 private:
  /// The heir of the evicted node, if it has one and its whole server is ready.
  [[nodiscard]] const NodeEntry* ready_heir(const NodeEntry& former);
  [[nodiscard]] bool suits(const NodeEntry& heir, Range range, const Placement& run) const;

  Term& term_;
  Chooser& chooser_;
  Trigger trigger_;
  std::vector<NodeId> returned_;  ///< The evicted nodes whose runs have yet to be looked at, from the back.
  PageKey cursor_ = 0;            ///< In the runs of the last of them.
};

}  // namespace pagepool::directory
