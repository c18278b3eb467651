#include "server/store/flipped_bit.h"

#include <bit>

#include "base/check.h"

namespace pagepool {

// CRC-32C shows any three flips, so two are never taken for one.
void undo_flipped_bit(std::initializer_list<MutableBytes> parts, uint32_t& kept,
                      absl::FunctionRef<uint32_t()> checksum) {
  for (const MutableBytes part : parts) {
    for (size_t bit = 0; bit < part.size() * 8; ++bit) {
      const std::byte mask = std::byte{1} << (bit % 8);
      part[bit / 8] ^= mask;
      if (checksum() == kept) return;
      part[bit / 8] ^= mask;
    }
  }
  POOL_CHECK(std::has_single_bit(checksum() ^ kept), "several bits have flipped in this machine's memory");
  kept = checksum();
}

}  // namespace pagepool
