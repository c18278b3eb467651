// Tells the pages that `pagepool bench` wrote from a program's.
#pragma once

#include "client/bulk/scans.h"

namespace pagepool {

/// Whether every written page is the load's. Where something is writing it reads whole pages, unless the
/// caller `joins_loads` on pages that the user says are theirs: those loads may leave it no room for that.
[[nodiscard]] bool holds_only_own_pages(const Bulk& bulk, bool joins_loads);

/// Whether a sample from all over the region has a page that is the load's.
[[nodiscard]] bool shows_own_pages(const Bulk& bulk);

}  // namespace pagepool
