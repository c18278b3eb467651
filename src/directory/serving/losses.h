#pragma once

#include "directory/term/term.h"

namespace pagepool::directory {

/// Pages of one region that could not be served if some shards were dead.
struct Loss {
  uint32_t region = 0;
  uint64_t pages = 0;
  bool waits = false;     ///< Other servers, which are away, may still have them.
  bool is_theirs = true;  ///< One of those shards may have some of their writes.
};

/// Gives `wanted` each loss that the death of `doomed` would bring, until it returns true. Returns whether it
/// did. All other shards have the fates `present`.
bool find_loss(const Term& term, std::span<const ShardEntry* const> doomed, const transition::Fates& present,
               const std::function<bool(const Loss&)>& wanted);

}  // namespace pagepool::directory
