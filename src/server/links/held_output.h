#pragma once

#include <absl/container/btree_map.h>

#include <deque>
#include <functional>

#include "server/links/directory_link.h"
#include "server/links/partners.h"

namespace pagepool {

/// What a shard says of its state, held until a peer has anchored that state. An image from before is then
/// shown up by that peer. Nothing is held unless Partners::needs_anchor().
class HeldOutput {
 public:
  HeldOutput(ShardContext& context, Partners& partners, DirectoryLink& directory)
      : context_(context), partners_(partners), directory_(directory) {}

  /// Calls `say` once `peer` has anchored the present or is evicted. Those of one peer keep their order.
  template <typename Say>
  void after(ShardId peer, Say say) {
    if (!held_.contains(peer) && !partners_.needs_anchor(peer)) return say();
    context_.network.note("output_held_for_anchor");
    held_[peer].push_back({partners_.pings(), std::move(say)});
    context_.turn_by(context_.now);
  }

  /// The same after both peers, for what goes to the directory. It is lost with the present link, so that it
  /// overtakes nothing that is sent again on the next.
  template <typename Say>
  void after_for_directory(ShardId peer, ShardId other, Say say) {
    if (!directory_.joined()) return;
    const auto say_on_link = [this, say, link = directory_.link()] {
      if (directory_.link() == link) say();
    };
    after(peer, [this, other, say_on_link] { after(other, say_on_link); });
  }

  template <typename Message>
  void tell_directory(const Message& message, ShardId peer, ShardId other = kNoShard) {
    after_for_directory(peer, other, [this, message] { directory_.send(message); });
  }

  void on_turn();

 private:
  struct Held {
    uint64_t pings_before = 0;
    std::function<void()> say;
  };

  ShardContext& context_;
  Partners& partners_;
  DirectoryLink& directory_;
  absl::btree_map<ShardId, std::deque<Held>> held_;
};

}  // namespace pagepool
