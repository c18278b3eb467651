#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <cstdint>

#include "pagepool/request.hpp"

namespace pagepool {

using Page = std::array<std::byte, kPageSize>;

/// Judges the reads of a page that one writer sets to 1, 2, 3 and so on. It may live in shared memory.
struct Register {
  /// Every word of the page is its value.
  static Page page_for(uint64_t value) {
    std::array<uint64_t, kPageSize / sizeof value> words{};
    words.fill(value);
    return std::bit_cast<Page>(words);
  }

  /// A write of `value` was acknowledged, or a read returned it.
  void raise(uint64_t value) {
    for (uint64_t known = floor; known < value && !floor.compare_exchange_weak(known, value);) {
    }
  }

  /// Whether a read that began when the floor was `floor_before` may have returned this. Each write takes
  /// effect once, so the version must be the value.
  [[nodiscard]] bool accept(uint64_t floor_before, uint64_t version, const Page& page) {
    if (version < floor_before || version > issued || page != page_for(version)) return false;
    raise(version);
    return true;
  }

  std::atomic<uint64_t> floor = 0;
  std::atomic<uint64_t> issued = 0;
};

}  // namespace pagepool
