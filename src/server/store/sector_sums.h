#pragma once

#include <array>
#include <cstring>

#include "base/crc_shift.h"
#include "base/range_map.h"
#include "pagepool/request.hpp"

namespace pagepool {

/// A checksum for each eighth of a page, so that a small operation can check its bytes without fetching the
/// whole page from memory. Each is its sector's share of the page's checksum. They are never sent.
class alignas(32) SectorSums {
 public:
  static constexpr size_t kSectorSize = 512;

  /// Works them out, and returns their total: by how much the page's checksum differs from that of zeros.
  [[nodiscard]] uint32_t make(Bytes page) {
    uint32_t total = 0;
    for (size_t sector = 0; sector < sums_.size(); ++sector) total ^= sums_[sector] = sum_of(page, sector);
    return total;
  }

  /// Copies the sectors that hold `bytes`, and says whether they are as they should be in `copy`.
  [[nodiscard]] bool copy_and_match(Bytes page, Range bytes, MutableBytes copy) const {
    for (size_t sector = bytes.first / kSectorSize; sector * kSectorSize < bytes.end; ++sector) {
      std::memcpy(&copy[sector * kSectorSize], &page[sector * kSectorSize], kSectorSize);
      if (sums_[sector] != sum_of(copy, sector)) return false;
    }
    return true;
  }

  /// Follows a write to `bytes` that changed the page's checksum by `change`. False if it spans sectors.
  [[nodiscard]] bool follow(Range bytes, uint32_t change) {
    sums_[bytes.first / kSectorSize] ^= change;
    return bytes.first / kSectorSize == (bytes.end - 1) / kSectorSize;
  }

 private:
  [[nodiscard]] static uint32_t sum_of(Bytes page, size_t sector) {
    return crc32c_remainder(page.subspan(sector * kSectorSize, kSectorSize),
                            kPageSize - (sector + 1) * kSectorSize);
  }

  std::array<uint32_t, kPageSize / kSectorSize> sums_{};
};

}  // namespace pagepool
