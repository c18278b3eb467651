#include "server/store/flipped_bit.h"

#include <algorithm>
#include <bit>

#include "base/check.h"

namespace pagepool {

// CRC-32C shows any three flips, so two are never taken for one.
bool try_undo_flipped_bit(std::initializer_list<MutableBytes> parts, uint32_t& kept,
                          absl::FunctionRef<uint32_t()> checksum) {
  for (const MutableBytes part : parts) {
    for (size_t bit = 0; bit < part.size() * 8; ++bit) {
      const std::byte mask = std::byte{1} << (bit % 8);
      part[bit / 8] ^= mask;
      if (checksum() == kept) return true;
      part[bit / 8] ^= mask;
    }
  }
  if (!std::has_single_bit(checksum() ^ kept)) return false;
  kept = checksum();
  return true;
}

void undo_flipped_bit(std::initializer_list<MutableBytes> parts, uint32_t& kept,
                      absl::FunctionRef<uint32_t()> checksum, absl::FunctionRef<void()> restore) {
  if (try_undo_flipped_bit(parts, kept, checksum)) return;
  for (const MutableBytes part : parts) std::ranges::fill(part, std::byte{});
  if (checksum() != kept) restore();
  POOL_CHECK(checksum() == kept, "several bits have flipped in this machine's memory");
}

}  // namespace pagepool
