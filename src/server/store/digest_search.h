#pragma once

#include "server/store/memory_map.h"

namespace pagepool {

/// For memory without an Annex, whose stamps and cells add up to `shortfall` less than its digest. Flips
/// back the one bit that explains that. False, with no change, if none does or it cannot tell which.
[[nodiscard]] bool undo_flip_by_digest(const MemoryMap& map, uint64_t shortfall);

/// For such memory whose digest is right. Whether a page of `members` would fit its checksum but for flips in
/// its key, which a pair can make without changing the digest. It reads all their pages.
[[nodiscard]] bool has_flipped_key(const MemoryMap& map, std::span<const ShardId> members);

}  // namespace pagepool
