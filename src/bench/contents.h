// The bytes that the load writes: a function of the page, the writer and the write's number.
#pragma once

#include <cstdint>

#include "pagepool/request.hpp"

namespace pagepool::bench {

/// Names one write to a page: the writing process in the high half, and its count of writes to that page.
using ValueId = uint64_t;
inline constexpr ValueId kZeros = 0;
inline constexpr ValueId kGarbage = UINT64_MAX;

[[nodiscard]] constexpr ValueId value_id(uint32_t writer, uint32_t number) {
  return uint64_t{writer} << 32U | number;
}
[[nodiscard]] constexpr uint32_t writer_of(ValueId value) { return static_cast<uint32_t>(value >> 32U); }
[[nodiscard]] constexpr uint32_t number_of(ValueId value) { return static_cast<uint32_t>(value); }

/// What the load's fetch_add adds. It is odd, so additions can be counted, and it tells them from a
/// program's.
inline constexpr uint64_t kAddend = 0x6d1c47a3b25e98f5;
inline constexpr uint64_t kMostAdditions = UINT32_MAX;

/// How many of the load's additions make `counter`. Any other change gives far more than kMostAdditions.
[[nodiscard]] constexpr uint64_t additions_in(uint64_t counter) { return counter * 0x261a5b48fcff535d; }
static_assert(additions_in(kAddend) == 1);

struct alignas(64) Contents {
  static constexpr size_t kFillerWords = kPageSize / 8 - 2;
  /// What a small read takes, from the start.
  static constexpr uint32_t kSmallSize = 64;

  uint64_t counter;  ///< Zero when written. It is the word that fetch_add raises.
  ValueId value;
  uint64_t filler[kFillerWords];  // NOLINT(modernize-avoid-c-arrays)

  void generate(uint64_t page, ValueId written);
  /// The write to `page` that gives exactly these bytes, the counter aside, or kZeros, or kGarbage.
  [[nodiscard]] ValueId identify(uint64_t page) const;
  /// The same from the first kSmallSize bytes.
  [[nodiscard]] ValueId identify_start(uint64_t page) const;
};
static_assert(sizeof(Contents) == kPageSize);

}  // namespace pagepool::bench
