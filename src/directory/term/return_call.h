#pragma once

#include <absl/container/btree_map.h>

#include "directory/term/outbox.h"

namespace pagepool::directory {

/// Asks the servers of a stopped pool whether they all run at once. docs/protocol/absences.md.
struct ReturnCall {
  using Arrival = decltype(Peer::arrival);

  struct Caller {
    uint64_t process = 0;
    LinkId link{};  ///< Of its latest Join.
    Arrival arrival{};
  };

  /// A Join may have been long under way, but whoever opens a link is running.
  [[nodiscard]] bool is_answered_by(ServerId server) const {
    const auto found = callers.find(server);
    return found != callers.end() && found->second.arrival > began;
  }

  Arrival began{};
  absl::btree_map<ServerId, Caller> callers;
};

}  // namespace pagepool::directory
