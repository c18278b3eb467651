#pragma once

#include <cstdint>

namespace pagepool {

/// The finisher of SplitMix64: a hash that is the same in every process and release.
[[nodiscard]] constexpr uint64_t mix_bits(uint64_t bits) {
  bits = (bits ^ (bits >> 30U)) * 0xbf58476d1ce4e5b9;
  bits = (bits ^ (bits >> 27U)) * 0x94d049bb133111eb;
  return bits ^ (bits >> 31U);
}

}  // namespace pagepool
