#pragma once

#include <algorithm>
#include <utility>

#include "base/time.h"
#include "protocol/ids.h"

namespace pagepool {

/// Reckons the lease on the leader's clock, so that the leader can vouch for it once every shard that knew of
/// it has gone. It never reads the client's clock, which may stand still. docs/internals/protocol/leases.md.
class LeadersWord {
 public:
  /// The leader's clock, as of news that names all evictions until then.
  struct Stamp {
    uint64_t term = 0;
    Instant time{};  ///< Zero if there is none.
  };

  void on_stamp(Stamp stamp) {
    if (std::exchange(latest_, stamp).term != stamp.term) lease_end_ = {};
  }
  [[nodiscard]] Stamp latest() const { return latest_; }
  /// `shard` has granted `length`, at a request that was sent after `asked`.
  void on_renewed(ShardId shard, Stamp asked, Duration length) {
    newest_grantor_ = std::max(newest_grantor_, shard);
    if (asked.term == latest_.term && asked.time != Instant{})
      lease_end_ = std::max(lease_end_, asked.time + length);
  }
  /// Never against a member that may have seen the lease run out.
  [[nodiscard]] bool holds(ShardId oldest_member) const {
    return oldest_member > newest_grantor_ && latest_.time != Instant{} && latest_.time < lease_end_;
  }

 private:
  Stamp latest_;
  Instant lease_end_{};
  ShardId newest_grantor_{};
};

}  // namespace pagepool
