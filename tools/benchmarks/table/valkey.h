#pragma once

#include <span>
#include <string>
#include <vector>

#include "runtime/system.h"

namespace pagepool {

/// Counts in Valkey primaries on loopback, each with a replica. Each takes its share of a batch and the
/// task's position in one transaction, so a job on them is exact too.
class ValkeyCounts {
 public:
  ValkeyCounts(const std::vector<uint16_t>& ports, uint32_t task);

  /// Returns once the replicas have it.
  void add(std::span<const uint64_t> keys, uint64_t position);

 private:
  struct Server {
    Descriptor socket;
    std::string commands;
    size_t keys = 0;
  };

  std::vector<Server> servers_;
  uint32_t task_;
};

}  // namespace pagepool
