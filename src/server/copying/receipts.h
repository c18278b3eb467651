#pragma once

#include <deque>

#include "protocol/peer_messages.h"
#include "server/shard_context.h"

namespace pagepool {

/// Receipts for chunks that wait to share a packet, since one of their own costs both ends nearly as much as
/// the chunk did. A link's receipts keep their order.
class Receipts {
 public:
  /// A move's pages stay frozen for this much longer, at most.
  static constexpr Duration kLongestWait = 1ms;

  explicit Receipts(ShardContext& context) : context_(context) {}

  void hold(LinkId link, PagesReceived receipt) {
    held_.push_back({link, std::move(receipt), context_.now + kLongestWait});
    context_.turn_by(held_.front().due);
  }

  /// Sends all that wait for `link`.
  void release(LinkId link) {
    for (const Held& held : held_) {
      if (held.link == link) context_.network.send(link, held.receipt);
    }
    std::erase_if(held_, [&](const Held& held) { return held.link == link; });
  }

  void on_turn() {
    while (!held_.empty() && context_.reached(held_.front().due)) release(held_.front().link);
  }

 private:
  struct Held {
    LinkId link{};
    PagesReceived receipt;
    Instant due{};
  };

  ShardContext& context_;
  std::deque<Held> held_;
};

}  // namespace pagepool
