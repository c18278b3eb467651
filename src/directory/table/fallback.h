// When a run has a `fallback`. docs/protocol/recovery.md gives the reasons.
#pragma once

#include "directory/table/table.h"

namespace pagepool {

/// Lists, updates or drops the fallback of a run that changes from `before` to `after`.
void update_fallback(const Table& table, const Placement& before, Placement& after);

}  // namespace pagepool
