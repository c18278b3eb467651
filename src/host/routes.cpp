#include "host/routes.h"

#include "protocol/agent_messages.h"

namespace pagepool {
namespace {

/// Writes wait rather than queue behind this much for a node that does not read.
constexpr size_t kMostBacklog = size_t{4} << 20U;
/// A Renew is answered after the accesses ahead of it, so a link carries no more than this many at once.
constexpr uint32_t kMostAwaited = 8192;

}  // namespace

NodeLink* Routes::choose(PageKey key, const Location& location, Instant now) const {
  NodeLink* primary = nodes.find(location.primary);
  if (primary != nullptr && primary->ready() && lease.held()) return primary;
  // The directory knows no other way than through the agent.
  if (!lease.held() || location == kAtAgent || (primary != nullptr && primary->opening())) return nullptr;
  NodeLink* backup = nodes.find(location.backup);
  if (backup != nullptr && backup->ready()) {
    network.note("host_probed_backup");
    return backup;
  }
  locator.ask(key, now);
  return nullptr;
}

bool Routes::has_room(const NodeLink& link, bool writes) const {
  return link.window.awaited() < (link.node == kAgentNode ? kMostGuestAttempts : kMostAwaited) &&
         (!writes || network.backlog(link.id) <= kMostBacklog);
}

}  // namespace pagepool
