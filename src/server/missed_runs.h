#pragma once

#include <span>

#include "protocol/view_part.h"
#include "server/local_runs.h"

namespace pagepool {

/// How the runs of a complete View differ from those that a shard knows. It is worked out as the View's parts
/// come, so the turn that applies it is short however large the table is.
class MissedRuns {
 public:
  void take(ViewPart part, const LocalRuns& known);
  void take(const View& complete, const LocalRuns& known);

  /// The unlisted ranges in which it knows of a run.
  [[nodiscard]] const RangeMap<bool>& gone() const { return gone_; }
  /// No run there names the shard, under any of its ids.
  [[nodiscard]] const RangeMap<bool>& unlisted() const { return unlisted_; }
  [[nodiscard]] const RangeMap<Placement>& changed() const { return changed_; }

 private:
  /// `runs` are all that the directory has for the shard in `keys`.
  void list(Range keys, std::span<const Run> runs);
  void compare(Range keys, std::span<const Run> runs, const LocalRuns& known);

  bool has_parts_ = false;
  RangeMap<bool> unlisted_;
  RangeMap<bool> gone_;
  RangeMap<Placement> changed_;
};

}  // namespace pagepool
