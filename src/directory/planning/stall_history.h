#pragma once

#include <absl/container/btree_map.h>

#include "directory/term/term.h"

namespace pagepool::directory {

/// Remembers how long whole servers have lately gone unheard and then turned out to be alive. On a busy
/// machine or a noisy hypervisor, short stalls give warning of longer ones.
///
/// It does not matter whose stall it was. One of the leader or of the network makes servers go unheard too.
class StallHistory {
 public:
  explicit StallHistory(const Term& term) : term_(term) {}

  /// Called at each tick.
  void sample();
  /// No shard of `server` has been heard for `silence`, nor for well over the longest recent stall.
  [[nodiscard]] bool is_unusually_silent(const ServerEntry& server) const;

 private:
  [[nodiscard]] Instant last_heard(const ServerEntry& server) const;

  const Term& term_;
  absl::btree_map<ServerId, Instant> heard_;
  Duration longest_{};
  Duration longest_earlier_{};  ///< In the generation before.
  Instant turnover_{};
};

}  // namespace pagepool::directory
