#pragma once

#include "runtime/links/link_table.h"
#include "runtime/loop.h"
#include "runtime/schedule.h"

namespace pagepool {

/// Keeps what servers say to each other from queueing behind clients' requests.
///
/// A write would otherwise queue three times: at its primary, at its backup, and at the primary again. And a
/// queue of 10 ms would hold up a lease's renewal until the lease had run out, so that every read was parked.
class PeerPriority {
 public:
  PeerPriority(LinkTable& links, Schedule& schedule) : links_(links), schedule_(schedule) {}

  /// Puts the events of peers first. The others keep their order.
  void begin_round(Loop::Events& events, Instant now);
  /// After each event of a round but its last.
  void between_events();

 private:
  LinkTable& links_;
  Schedule& schedule_;
  bool is_short_round_ = false;
  Instant looked_{};
};

}  // namespace pagepool
