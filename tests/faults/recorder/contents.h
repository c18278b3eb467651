// What the recorder writes: a counter, a value, the page's number, a mark, and then words that follow from
// those.
#pragma once

#include <array>
#include <cstdint>
#include <cstring>

#include "pagepool/request.hpp"
#include "tests/faults/checker/history.h"

namespace pagepool::recorder {

using Words = std::array<uint64_t, kPageSize / sizeof(uint64_t)>;

/// "recorded", by which a test finds a page in a server's memory.
inline constexpr uint64_t kMark = 0x6465'6472'6f63'6572;

[[nodiscard]] inline Words contents(uint64_t page, uint64_t value, uint64_t counter) {
  Words words{counter};
  if (value == 0) return words;
  words = {counter, value, page, kMark};
  for (size_t i = 4; i < words.size(); ++i) words[i] = (value + i) * 0x9e37'79b9'7f4a'7c15 + page;
  return words;
}

/// From the first `size` bytes, which are at least two words.
[[nodiscard]] inline uint64_t value_in(const Words& words, size_t size, uint64_t page) {
  return std::memcmp(words.data(), contents(page, words[1], words[0]).data(), size) == 0 ? words[1]
                                                                                         : checker::kGarbage;
}

}  // namespace pagepool::recorder
