#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "base/time.h"
#include "protocol/ids.h"

namespace pagepool::directory {

/// Divides an operator's rate among the shards that send for it. The shares never add up to more than it.
///
/// They begin even. A shard that sends less than its share, as behind a link that accesses fill, loses
/// *weight*, and the others get what it leaves. Rates are in pages a second.
class RateShares {
 public:
  /// At least one page a second. `sender` need not be among `senders`.
  [[nodiscard]] uint64_t share_of(ShardId sender, const absl::btree_set<ShardId>& senders,
                                  uint64_t rate) const;

  struct Grant {
    uint64_t rate = 0;        ///< The sum of its shares.
    uint64_t pages_sent = 0;  ///< Since it started.
  };
  /// What each sender may send from now until the next call.
  void on_granted(const absl::btree_map<ShardId, Grant>& grants, Instant now);

 private:
  struct Sender {
    double weight = 1;
    uint64_t rate = 0;
    Instant last_granted{};
    // Since its weight was last set:
    Duration active{};
    double pages_granted = 0;
    uint64_t sent_before = 0;
  };

  [[nodiscard]] double weight_of(ShardId sender) const;

  absl::btree_map<ShardId, Sender> senders_;
  Instant counted_to_{};
};

}  // namespace pagepool::directory
