#include "server/links/callers.h"

namespace pagepool {
namespace {

/// Whether the ids in a hello come from this node's history. If not, they only look like the ones it knows.
bool shares_history(const NodeContext& context, LifeId life, uint64_t process) {
  const LocalTable& table = context.table;
  const auto self = table.members.find(context.self);
  const bool shares = life == table.life && self != table.members.end() && process == self->second.process;
  if (!shares) context.network.note("foreign_hello_refused");
  return shares;
}

}  // namespace

Callers::~Callers() {
  for (const auto& [link, caller] : callers_) context_.network.close(link);
}

const Callers::Caller* Callers::hear(LinkId link) {
  const auto it = callers_.find(link);
  if (it == callers_.end()) return nullptr;
  it->second.heard = context_.now;
  return &it->second;
}

void Callers::on_hello(LinkId link, const PeerHello& hello) {
  if (!shares_history(context_, hello.life, hello.process)) return close(link);
  if (hello.to != context_.self || context_.table.is_evicted(hello.from)) {
    context_.network.note("stale_peer_refused");
    return close(link);
  }
  callers_.at(link).node = hello.from;
}

bool Callers::hand_over(LinkId link, const HostHello& hello) {
  // A new host that is ahead of this node's View dials again.
  const bool issued = hello.host <= context_.table.newest_host;
  if (!issued) context_.network.note("unknown_host_refused");
  if (shares_history(context_, hello.life, hello.process) && issued) return callers_.erase(link) != 0;
  close(link);
  return false;
}

void Callers::on_ping(LinkId link, NodeId node, const Ping& ping) {
  const Duration lease = std::clamp(ping.lease, Duration{0}, context_.settings.read_lease);
  Instant& lease_end = lease_ends_[node];
  lease_end = std::max(lease_end, context_.now + lease);
  all_leases_end_ = std::max(all_leases_end_, lease_end);
  const ClockId clock = context_.network.clock_id(context_.now);
  context_.network.send(link, Pong{ping.number, ping.asked, lease, context_.frames.full(), clock});
}

void Callers::close(LinkId link) {
  if (callers_.erase(link) != 0) context_.network.close(link);
}

void Callers::prune() {
  const LocalTable& table = context_.table;
  absl::erase_if(callers_, [&](const auto& entry) {
    const auto& [link, caller] = entry;
    const bool unwanted = (caller.node != kNoNode && table.is_evicted(caller.node)) ||
                          context_.now - caller.heard > context_.settings.host_lease;
    if (unwanted) context_.network.close(link);
    return unwanted;
  });
  absl::erase_if(lease_ends_, [&](const auto& entry) {
    const auto& [node, lease_end] = entry;
    if (table.is_evicted(node)) evicted_leases_end_ = std::max(evicted_leases_end_, lease_end);
    return table.is_evicted(node);
  });
}

}  // namespace pagepool
