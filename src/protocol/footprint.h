// How two shards show each other what they have said. docs/internals/protocol/recovery.md.
#pragma once

#include <cstdint>

namespace pagepool {

/// Names one Replicate or Ping on a shard's links for writes to one peer. Release 0.5.0 sends only zeros.
struct Footprint {
  uint64_t number = 0;   ///< Counts from 1, and goes on from link to link.
  uint32_t history = 0;  ///< A hash of all that the sender had been given by then, and when.
};

/// Footprints in a row that have one history.
struct Stretch {
  uint64_t first = 0;
  uint64_t last = 0;
  uint32_t history = 0;

  [[nodiscard]] bool has(Footprint print) const {
    return first <= print.number && print.number <= last && print.history == history;
  }
};

}  // namespace pagepool
