#pragma once

#include "agent/guests.h"
#include "host/node_links.h"

namespace pagepool::agent {

/// Passes guests' confirmations on to nodes, which can then drop the records of their writes.
///
/// Telling every node of every guest would cost by the process. So a node hears of a guest only while it may
/// have a record of that guest's, and otherwise of one guest in turn, for the records that moves have
/// brought.
class Confirmer {
 public:
  Confirmer(Network& network, Guests& guests, const NodeLinks& nodes)
      : network_(network), guests_(guests), nodes_(nodes) {}

  /// False if no working guest would send it.
  [[nodiscard]] static bool on_confirmation(Guest& guest, Confirmation news);
  static void on_write(Guest& guest, const Location& location, uint64_t sequence);
  /// Comes at each of the link's renewals. `turn` rises by one a few times in a lease.
  void tell(const NodeLink& link, uint64_t turn);

 private:
  Network& network_;
  Guests& guests_;
  const NodeLinks& nodes_;
};

}  // namespace pagepool::agent
