#pragma once

#include <absl/container/btree_map.h>

#include "server/store/page_store.h"
#include "server/store/write_records.h"

namespace pagepool {

/// Everything that makes up a node's copies of pages. It holds no write that the node as primary has not
/// finished.
struct Copies {
  PageStore pages;
  WriteRecords records;

  void erase(Range range) {
    pages.erase(range);
    records.erase(range);
  }
};

/// The copies of an evicted node, kept only as a source for merges.
struct Remnant {
  Copies copies;
  RangeMap<Placement> runs;  ///< As the node last knew them.
  Instant usable_at{};       ///< When the last read lease that the node granted runs out.

  /// A witness that never heard of its appointment may still have an earlier copy, with writes that the
  /// keeper never took. That copy must not reach a merge.
  void keep_only_as_witness(Range range, NodeId elder) {
    for (const Range gap : runs.gaps(range)) copies.erase(gap);
    runs.for_each(range, [&](Range part, const Placement& known) {
      if (known.lineage.elder != elder) copies.erase(part);
    });
  }
};

using Remnants = absl::btree_map<NodeId, std::unique_ptr<Remnant>>;

}  // namespace pagepool
