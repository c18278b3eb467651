#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

namespace pagepool {

using Bytes = std::span<const std::byte>;
using MutableBytes = std::span<std::byte>;

/// CRC32C of `bytes`, continuing from the checksum `seed`.
[[nodiscard]] uint32_t crc32c(Bytes bytes, uint32_t seed = 0);

}  // namespace pagepool
