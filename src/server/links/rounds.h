#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "server/local_table.h"

namespace pagepool {

/// A Lamport clock for each peer, which shows a shard that its machine has resumed an old image.
///
/// Only a message from the peer advances it, so the peer's is never more than one ahead, however late its
/// messages are. One that is further ahead has heard what this shard does not remember saying. Nor can an
/// image catch up by running. See docs/internals/protocol/recovery.md.
class Rounds {
 public:
  /// For a message to `peer`.
  [[nodiscard]] uint64_t with(ShardId peer) const {
    const auto it = peers_.find(peer);
    return it != peers_.end() ? it->second.round : 0;
  }

  /// False if this shard has gone back, and so must not act on the message.
  [[nodiscard]] bool hear(ShardId peer, uint64_t round) { return hear(peers_[peer], round); }

  /// The same for the peer's link for writes, on which rounds never fall. So it is also false if the peer has
  /// replaced that link, or has gone back.
  [[nodiscard]] bool hear_in_order(ShardId peer, uint64_t round) {
    Peer& known = peers_[peer];
    if (round < known.last_in_order) return false;
    known.last_in_order = round;
    return hear(known, round);
  }

  [[nodiscard]] bool has_gone_back() const { return has_gone_back_; }

  void drop_evicted(const LocalTable& table) {
    absl::erase_if(peers_, [&](const auto& entry) { return table.is_evicted(entry.first); });
  }

 private:
  struct Peer {
    uint64_t round = 0;
    uint64_t last_in_order = 0;
  };

  [[nodiscard]] bool hear(Peer& peer, uint64_t round) {
    if (round > peer.round + 1) has_gone_back_ = true;
    if (!has_gone_back_) peer.round = std::max(peer.round, round + 1);
    return !has_gone_back_;
  }

  absl::flat_hash_map<ShardId, Peer> peers_;
  bool has_gone_back_ = false;
};

}  // namespace pagepool
