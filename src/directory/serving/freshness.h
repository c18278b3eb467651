// Whether the memory that a shard brings has every write of one of its earlier ids.
// docs/internals/protocol/recovery.md.
#pragma once

#include "directory/table/changes.h"

namespace pagepool::directory {

enum class Freshness : uint8_t {
  kCurrent,
  kDoubted,  ///< Nothing shows whether its machine has gone back to an image.
  kOld,
  kAsBefore,  ///< The Join says nothing new of that id.
};

/// Of the copies of `former` that the joining shard has.
[[nodiscard]] Freshness judge_memory(const ShardRecord& former, const Join& join, bool bare_metal = false);

}  // namespace pagepool::directory
