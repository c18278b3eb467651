// Hashes that use none of OpenSSL's global state. That state is freed at exit, while a client's thread may
// still open a link, and its locks may be held for ever in a child of fork().
#pragma once

#include <array>
#include <cstdint>
#include <initializer_list>

#include "base/bytes.h"

namespace pagepool {

using Sha256 = std::array<uint8_t, 32>;

/// Of the parts, one after the other.
[[nodiscard]] Sha256 sha256(std::initializer_list<Bytes> parts);

[[nodiscard]] Sha256 hmac_sha256(const std::array<uint8_t, 32>& key, Bytes text);

}  // namespace pagepool
