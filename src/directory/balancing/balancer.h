#pragma once

#include "directory/balancing/fullness.h"
#include "directory/balancing/hot_spots.h"
#include "directory/balancing/tidier.h"

namespace pagepool::directory {

/// Decides when the pool may be rebalanced, and takes turns between the reasons for it.
class Balancer {
 public:
  Balancer(Term& term, Chooser& chooser, MovePlanner& mover, const Loads& loads, const Throttling& throttling,
           const Folder& folder)
      : term_(term), round_(term, chooser, mover, loads, throttling), tidier_(round_, folder) {}

  void set_order(const RebalanceOrder& order);
  /// Balances without the usual delay, even if rebalancing is off, until there is nothing left to do.
  void run_now();
  void pin(PageKey key) { round_.pin(key); }
  void run(bool draining);

  [[nodiscard]] bool is_active() const { return asked_ || working_; }
  [[nodiscard]] uint64_t copies_moved() const { return round_.copies_moved(); }

 private:
  [[nodiscard]] bool may_run(bool draining) const;
  [[nodiscard]] bool sees_every_server() const;
  void set_asked(bool asked);

  Term& term_;
  Round round_;
  HotSpots hot_spots_{round_};
  Fullness fullness_{round_};
  Tidier tidier_;
  Trigger trigger_;
  Trigger relief_;
  uint64_t orders_ = 0;
  uint64_t shard_changes_ = 0;
  Instant members_changed_{};
  bool asked_ = term_.table.rebalance().now;
  bool working_ = false;
};

}  // namespace pagepool::directory
