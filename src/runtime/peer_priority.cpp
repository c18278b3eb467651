#include "runtime/peer_priority.h"

#include <algorithm>

namespace pagepool {
namespace {

/// In a round of up to so many clients, few writes go to the same peer, so they gain nothing by waiting to
/// share a packet. In a longer one they do, and a shard that is that busy needs the saving.
constexpr ptrdiff_t kMostClientsInShortRound = 16;
/// A renewal waits for this three times, and must be back within 10 ms.
constexpr Duration kLongestPeersWait = 2ms;

}  // namespace

void PeerPriority::begin_round(Loop::Events& events, Instant now) {
  if (!links_.has_peers()) return;
  const auto round = std::span(events.ready).first(events.count).subspan(events.served);
  auto others = round.begin();
  for (auto event = round.begin(); event != round.end(); ++event) {
    if (links_.is_peer(LinkId{event->data.u64})) std::rotate(others++, event, event + 1);
  }
  is_short_round_ = round.end() - others <= kMostClientsInShortRound;
  looked_ = now;
}

void PeerPriority::between_events() {
  if (!links_.has_peers()) return;
  if (is_short_round_ && links_.has_lone_request()) {
    links_.deliver_group();
    links_.flush();
  }
  if (clock_now() - looked_ < kLongestPeersWait) return;
  links_.read_peers();
  schedule_.run_turns();
  links_.flush();
  looked_ = clock_now();
}

}  // namespace pagepool
