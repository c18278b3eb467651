#pragma once

#include <span>
#include <vector>

#include "client_core/order/permits.h"

namespace pagepool {

/// The marks of the failures that may not go ahead of new work, since the array says the opposite and the
/// order matters: a read behind a new write to its page, and a write behind a new write, or behind such a
/// read, that it clashes with. Without its permit, the read is new work and the write is refused.
///
/// What an earlier submit() has left is not in the way, nor is a conflict that is repeated. It needs no lock.
[[nodiscard]] std::vector<uint64_t> misplaced_failures(std::span<const Request> requests,
                                                       const Permits& permits);

}  // namespace pagepool
