#pragma once

#include "agent/guests.h"
#include "client_core/links/shard_links.h"

namespace pagepool::agent {

/// Passes guests' confirmations on to shards, which can then drop the records of their writes.
///
/// Telling every shard of every guest would cost by the process. So a shard hears of a guest only while it
/// may have a record of that guest's, and otherwise of one guest in turn, for the records that moves have
/// brought.
class Confirmer {
 public:
  Confirmer(Network& network, Guests& guests, const ShardLinks& shards)
      : network_(network), guests_(guests), shards_(shards) {}

  /// False if no working guest would send it.
  [[nodiscard]] static bool on_confirmation(Guest& guest, Confirmation news);
  static void on_write(Guest& guest, const Location& location, uint64_t sequence);
  /// Comes at each of the link's renewals. `turn` rises by one a few times in a lease.
  void tell(const ShardLink& link, uint64_t turn);

 private:
  Network& network_;
  Guests& guests_;
  const ShardLinks& shards_;
};

}  // namespace pagepool::agent
