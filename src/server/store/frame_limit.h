#pragma once

#include <cstdint>

namespace pagepool {

/// The most pages that a shard holds. The directory reserves room for every page, but counts a copy as gone a
/// moment before it is freed here.
[[nodiscard]] constexpr uint64_t frame_limit(uint64_t capacity_pages, bool overcommit) {
  constexpr uint64_t kLeastSlack = 4096;
  return capacity_pages + (overcommit ? 0 : capacity_pages / 64 + kLeastSlack);
}

}  // namespace pagepool
