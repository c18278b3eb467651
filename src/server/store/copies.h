#pragma once

#include "server/store/page_store.h"
#include "server/store/write_records.h"

namespace pagepool {

/// Everything that makes up a shard's copies of pages. It holds no write that the shard as primary has not
/// finished.
struct Copies {
  PageStore pages;
  WriteRecords records;
  /// Ranges that nothing reads any more, and that are being erased a slice at a time.
  RangeMap<bool> unwanted{};

  void erase(Range range) {
    pages.erase(range);
    records.erase(range);
    unwanted.erase(range);
  }

  /// Erases a slice of what is unwanted. False once there is none left.
  [[nodiscard]] bool erase_some() {
    if (const auto* next = unwanted.first_from(0)) erase(records.slice_of(pages.slice_of(next->range)));
    return !unwanted.empty();
  }

  /// Erases what is unwanted in `range` at once, so that it can be used again.
  void finish_erasing(Range range) {
    for (const auto& part : unwanted.entries(range)) erase(part.range);
  }
};

}  // namespace pagepool
