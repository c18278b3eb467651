#pragma once

#include "checks/arrivals.h"
#include "checks/committed_table.h"

namespace pagepool::sim {

/// P3: each epoch of a page has one primary, committed before it acts, and only that shard orders writes or
/// answers. Also checks each change to the table, and that `lost` follows only from two crashes (P2).
class Ownership final : public ShardObserver {
 public:
  Ownership(Pool& pool, CommittedTable& table, const Arrivals& arrivals);

 private:
  void on_shard_sent(ShardProcess& shard, Socket& socket, const Frame& frame) override;
  void check_owner(const ShardProcess& shard, PageKey key, Epoch epoch) const;
  void check_change(Range range, const Placement& before, const Placement& after);
  void check_loss(PageKey key) const;

  Pool& pool_;
  const CommittedTable& table_;
  const Arrivals& arrivals_;
  uint64_t lost_pages_ = 0;
};

}  // namespace pagepool::sim
