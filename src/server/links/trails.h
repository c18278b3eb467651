#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <span>
#include <vector>

#include "base/mix.h"
#include "protocol/footprint.h"
#include "server/local_table.h"

namespace pagepool {

/// The footprints that this shard has left at each peer, and the last that each has left here. They show a
/// shard that its machine has resumed an image, however young. See docs/internals/protocol/recovery.md.
///
/// A peer takes only the footprint that follows its last, so it never has those of two histories. Each shard
/// judges only itself, so a late message accuses nobody.
class Trails {
 public:
  /// For each input of the shard, and its time.
  void take_in(uint64_t input) { history_ = mix_bits(history_ + input); }
  /// Never zero.
  [[nodiscard]] uint32_t history() const { return static_cast<uint32_t>(history_) | 1U; }

  /// Gives the next footprint to a Replicate or Ping, which must be the next on the link for writes.
  template <typename Message>
  void extend(ShardId peer, Message& message) {
    std::deque<Stretch>& own = peers_[peer].own;
    message.follows = own.back().history;
    message.print = {own.back().last + 1, history()};
    if (message.follows == history()) return void(++own.back().last);
    if (own.size() == kMostKept) own.erase(own.begin() + kMostKept / 2);
    own.push_back({message.print.number, message.print.number, history()});
  }
  /// For the hello of a link for writes: where `peer` may have got to, and last, where the link goes on.
  [[nodiscard]] std::vector<Stretch> unconfirmed(ShardId peer) const;
  /// Takes a peer's word of the last footprint that it has. False if this shard has gone back, and so must
  /// not act on the message.
  [[nodiscard]] bool confirm(ShardId peer, Footprint heard);
  /// The same for an answer on the link for writes, where only release 0.5.0 names none.
  [[nodiscard]] bool confirm_answered(ShardId peer, Footprint heard);

  [[nodiscard]] Footprint heard_from(ShardId peer) const {
    const auto it = peers_.find(peer);
    return it != peers_.end() ? it->second.heard : Footprint{};
  }
  /// Takes the next footprint of `peer`. False if the link has been replaced, or either end has gone back.
  [[nodiscard]] bool follow(ShardId peer, Footprint print, uint32_t follows);
  /// The same for the unconfirmed() of a hello.
  [[nodiscard]] bool follow(ShardId peer, std::span<const Stretch> trail);

  /// Something other than a trail has shown it.
  void go_back() { has_gone_back_ = true; }
  [[nodiscard]] bool has_gone_back() const { return has_gone_back_; }

  void drop_evicted(const LocalTable& table) {
    absl::erase_if(peers_, [&](const auto& entry) { return table.is_evicted(entry.first); });
  }

 private:
  /// Each half has room for all unfinished writes. Only a peer that is long out of reach leaves so many, and
  /// it can have heard only the first or the last of them.
  static constexpr size_t kMostKept = 65536;
  /// A peer that has got further refuses the link. Its next heartbeat shortens the list.
  static constexpr size_t kMostInHello = 4096;

  struct Peer {
    std::deque<Stretch> own{Stretch{}};  ///< From the last footprint that it has confirmed.
    Footprint heard;
  };

  absl::flat_hash_map<ShardId, Peer> peers_;
  uint64_t history_ = 1;
  bool has_gone_back_ = false;
};

}  // namespace pagepool
