#pragma once

#include <cstdint>
#include <string_view>

#include "protocol/frame.h"

namespace pagepool {

/// Who issued a region's id, as this process first heard. An id it has not heard of becomes `issuer`'s,
/// unless that is zero. The process keeps a range of ids for each issuer, for as long as it lives.
[[nodiscard]] uint64_t first_issuer(PoolId pool, uint32_t region, uint64_t issuer);

/// Notes that a client of this process has opened the region.
void note_opened(uint32_t region, std::string_view name);
/// Whether this process has opened that id under another name, so that a handle with both is from another
/// history. It takes no lock, and remembers one of all ids that agree in their last 16 bits.
[[nodiscard]] bool names_another_region(uint32_t region, std::string_view name);

}  // namespace pagepool
