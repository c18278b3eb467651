#pragma once

#include <absl/container/flat_hash_map.h>

#include "directory/table/table.h"

namespace pagepool::directory {

/// What one server has of each region. Each job has a region of its own and a load of its own, so a server
/// that had more than its share of one region would have more than its share of that job's accesses. It holds
/// only until the table changes.
class RegionShares {
 public:
  /// `copies` is what the server is to have of all regions together.
  RegionShares(const Table& table, const ServerEntry& server, double copies);

  /// Whether the run `range` is within the server's share of its region's primaries, or of its backups.
  [[nodiscard]] bool is_due(Range range, bool primary);

 private:
  /// Once the moves in flight have finished.
  [[nodiscard]] uint64_t planned_pages(Range keys, bool primary) const;

  const Table& table_;
  const ServerEntry& server_;
  double share_;
  absl::flat_hash_map<std::pair<uint32_t, bool>, double> lacking_;
};

}  // namespace pagepool::directory
