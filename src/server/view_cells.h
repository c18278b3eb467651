#pragma once

#include "server/missed_runs.h"
#include "server/store/member_notes.h"

namespace pagepool {

/// How many more cells a shard needs to follow `view`. `missed` has the runs of a complete one. `notes` is
/// null until the shard is a member.
[[nodiscard]] size_t cells_to_follow(const View& view, const MissedRuns& missed, const MemberNotes* notes);

}  // namespace pagepool
