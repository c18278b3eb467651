#pragma once

#include <cstdint>

namespace pagepool {

/// What a client has asked of the pool, and how long it has waited for that. Those of clients add up.
struct ClientUsage {
  uint64_t reads = 0;
  uint64_t writes = 0;
  uint64_t read_bytes = 0;
  uint64_t written_bytes = 0;
  uint64_t elapsed_us = 0;  ///< The time that this covers.
  uint64_t waited_us = 0;   ///< The part of it with at least one access under way.

  void add(const ClientUsage& other) {
    reads += other.reads;
    writes += other.writes;
    read_bytes += other.read_bytes;
    written_bytes += other.written_bytes;
    elapsed_us += other.elapsed_us;
    waited_us += other.waited_us;
  }
  bool operator==(const ClientUsage&) const = default;
};

}  // namespace pagepool
