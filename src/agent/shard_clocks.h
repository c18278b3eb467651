#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <vector>

#include "protocol/ids.h"
#include "protocol/settings.h"

namespace pagepool::agent {

/// A guest's lease, as the guest asked for it.
struct GuestLease {
  Instant end{};       ///< On the agent's clock.
  uint64_t basis = 0;  ///< ShardClocks::mark() when the agent sent the stamp that `end` counts from.
};

/// Puts the end of a guest's lease on a shard's clock, so that the shard can enforce it.
///
/// The agent's clock may have stood still since the guest was given its stamp. So only readings of the
/// shard's clock from *before* that stamp are used: a stop then makes the lease look shorter, never longer.
class ShardClocks {
 public:
  explicit ShardClocks(const Settings& settings) : settings_(settings) {}

  /// The shard's clock had reached `there` by `now`.
  void observe(ShardId shard, Instant there, Instant now);
  /// Gives `shard` the earlier readings of `lender`, whose clock showed `lenders` after its own had reached
  /// `there`.
  void borrow(ShardId shard, Instant there, ShardId lender, Instant lenders);
  /// Orders a stamp among the readings, which the time cannot do.
  [[nodiscard]] uint64_t mark() { return ++order_; }
  /// Empty if every reading of that shard is too recent.
  [[nodiscard]] std::optional<Instant> end_at(ShardId shard, const GuestLease& lease) const;

  template <typename Test>
  void forget_if(Test is_gone) {
    absl::erase_if(readings_, [&](const auto& entry) { return is_gone(entry.first); });
  }

 private:
  struct Reading {
    Instant there{};
    Instant here{};
    uint64_t order = 0;
  };

  const Settings& settings_;
  absl::flat_hash_map<ShardId, std::vector<Reading>> readings_;  ///< Oldest first.
  uint64_t order_ = 0;
};

}  // namespace pagepool::agent
