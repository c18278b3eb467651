#pragma once

#include <cstdint>

#include "protocol/frame.h"

namespace pagepool {

/// Who issued a region's id, as this process first heard. An id it has not heard of becomes `issuer`'s,
/// unless that is zero. The process keeps a range of ids for each issuer, for as long as it lives.
[[nodiscard]] uint64_t first_issuer(PoolId pool, uint32_t region, uint64_t issuer);

}  // namespace pagepool
