#pragma once

#include <absl/functional/function_ref.h>

#include <initializer_list>

#include "base/bytes.h"

namespace pagepool {

template <typename Object>
[[nodiscard]] MutableBytes memory_of(Object& object) {
  return std::as_writable_bytes(std::span(&object, 1));
}

/// For `parts` whose CRC, which `checksum` gives, is no longer `kept`. Flips back the one bit of either that
/// explains it. If there is none the process ends, and the next one judges the memory by its digest.
[[gnu::cold]] void undo_flipped_bit(std::initializer_list<MutableBytes> parts, uint32_t& kept,
                                    absl::FunctionRef<uint32_t()> checksum);

}  // namespace pagepool
