// When a run has a `fallback`. docs/protocol/recovery.md gives the reasons.
#pragma once

#include "directory/table/table.h"

namespace pagepool {

/// The fallback of a run that changes from `before` to `after`, which has the old one unless that is dropped.
[[nodiscard]] std::vector<ShardId> fallback_after(const Table& table, const Placement& before,
                                                  const Placement& after);

}  // namespace pagepool
