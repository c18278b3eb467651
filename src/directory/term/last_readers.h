#pragma once

#include "directory/table/table.h"

namespace pagepool::directory {

/// Finds out when no client is left that could read from an evicted shard. That is the only way to end the
/// reads of a survivor which needs no grant, and may be just cut off. docs/internals/protocol/recovery.md.
class LastReaders {
 public:
  LastReaders(const Table& table, const Retirees& retirees) : table_(table), retirees_(retirees) {}

  /// Whether it may have a link to a shard that would serve it. A guest has only its agent's.
  [[nodiscard]] bool may_read(const ClientRecord& client) const {
    return client.agent == ClientId{} &&
           (client.timed_out_at == 0 || client.timed_out_at >= retirees_.mark().stopped);
  }

  void on_presence(const ClientRecord& client, const Presence& presence) {
    if (presence.followed >= index_) on_left(client);
  }
  void on_left(const ClientRecord& client) { awaited_.erase(client_id(client)); }
  /// Whether every client that it may serve has heard of its eviction, or has left.
  [[nodiscard]] bool have_given_up(ShardId evicted);

 private:
  void begin_count();

  const Table& table_;
  const Retirees& retirees_;
  uint64_t index_ = 0;
  absl::btree_set<ShardId> evicted_;   ///< By `index_`.
  absl::btree_set<ClientId> awaited_;  ///< By their first ids, which they keep after a timeout.
};

}  // namespace pagepool::directory
