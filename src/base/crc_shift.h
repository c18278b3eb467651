#pragma once

#include "base/bytes.h"

namespace pagepool {

inline constexpr size_t kMostZeros = 4096;

/// The CRC32C, with no inversion at either end, of `bytes` followed by up to kMostZeros `zeros`. It takes no
/// time for the zeros, which ISA-L has no call for.
[[nodiscard]] uint32_t crc32c_remainder(Bytes bytes, size_t zeros);

}  // namespace pagepool
