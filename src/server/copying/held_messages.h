#pragma once

#include <deque>

#include "server/shard_context.h"

namespace pagepool {

/// A move's pages stay frozen for this much longer, at most.
inline constexpr Duration kLongestHold = 1ms;

/// Small messages of a copy that wait to share a packet with the next message on their link, since a packet
/// of their own costs half of what a chunk does. Those of one link keep their order.
///
/// Waiting slows a copy a little, so nothing waits on a shard that has no accesses to gain by it.
template <typename Message>
class HeldMessages {
 public:
  explicit HeldMessages(ShardContext& context) : context_(context) {}

  void send(LinkId link, Message message, bool may_wait) {
    held_.push_back({link, std::move(message), context_.now + kLongestHold});
    may_wait&& is_serving() ? context_.turn_by(held_.front().due) : release(link);
  }

  /// Sends all that wait for `link`.
  void release(LinkId link) {
    for (const Held& held : held_) {
      if (held.link == link) context_.network.send(link, held.message);
    }
    std::erase_if(held_, [&](const Held& held) { return held.link == link; });
  }

  void on_turn() {
    while (!held_.empty() && context_.reached(held_.front().due)) release(held_.front().link);
  }

 private:
  struct Held {
    LinkId link{};
    Message message;
    Instant due{};
  };

  [[nodiscard]] bool is_serving() {
    const uint64_t accesses = context_.counters.reads + context_.counters.writes;
    if (std::exchange(accesses_, accesses) != accesses) serving_until_ = context_.now + 100ms;
    return context_.now < serving_until_;
  }

  ShardContext& context_;
  std::deque<Held> held_;
  uint64_t accesses_ = 0;
  Instant serving_until_{};
};

}  // namespace pagepool
