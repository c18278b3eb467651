#include "client_core/routing/routes.h"

#include "protocol/agent_messages.h"

namespace pagepool {
namespace {

/// Writes wait rather than queue behind this much for a shard that does not read.
constexpr size_t kMostBacklog = size_t{4} << 20U;

}  // namespace

ShardLink* Routes::choose(PageKey key, const Location& location, Instant now) const {
  ShardLink* primary = shards.find(location.primary);
  if (primary != nullptr && primary->ready() && lease.held()) return primary;
  // The directory knows no other way than through the agent.
  if (!lease.held() || location == kAtAgent || (primary != nullptr && primary->opening())) return nullptr;
  ShardLink* backup = shards.find(location.backup);
  if (backup != nullptr && backup->ready()) {
    network.note("host_probed_backup");
    return backup;
  }
  locator.ask(key, now);
  return nullptr;
}

ShardLink* Routes::next_ready_after(LinkId link) const {
  const ShardLink* last = shards.find(link);
  for (const Member& member : shards.members()) {
    ShardLink* next = shards.find(member.id);
    if (next->ready() && (last == nullptr || member.id > last->shard)) return next;
  }
  return nullptr;
}

bool Routes::awaits_failover(PageKey key) const {
  const ShardLink* primary = shards.find(mappings.locate(key).second.primary);
  return primary != nullptr && !primary->ready();
}

bool Routes::stands(const Answer& refusal, PageKey key, Epoch epoch) const {
  return refusal.stands && !mappings.has_changed(key, epoch) &&
         (refusal.verdict != Verdict::kNotHere || awaits_failover(key));
}

void Routes::on_futile_redirection(PageKey key, bool named, Duration lasted, Instant now) const {
  // Every client meets a failover at once. The directory tells them all unasked, and has no time to spare.
  if (!named || (lasted >= kTrustingTime && !awaits_failover(key))) locator.ask(key, now);
}

bool Routes::has_room(const ShardLink& link, bool writes) const {
  return link.allowance.awaited() < link.kind().most_attempts &&
         (!writes || network.backlog(link.id) <= kMostBacklog);
}

}  // namespace pagepool
