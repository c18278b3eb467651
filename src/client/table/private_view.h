#pragma once

#include "client/table/storage.h"

namespace pagepool::hashing {

/// A table as it stands now, which one call may merge and double in up to `most_pages` of this process's
/// memory. Accesses throw `retry` once others have doubled the table or ended its round, and `no_space` past
/// that limit.
[[nodiscard]] Storage private_view_of(const Storage& shared, uint64_t most_pages);

}  // namespace pagepool::hashing
