#include "server/links/partners.h"

#include "server/links/dial_peer.h"

namespace pagepool {
namespace {

constexpr size_t kMaxWriteBacklog = size_t{8} << 20U;
constexpr int kRenewalsPerLease = 2;

}  // namespace

template <typename Test>
void Partners::drop_if(Test test) {
  for (auto it = partners_.begin(); it != partners_.end();) {
    if (!test(it->first, *it->second)) {
      ++it;
      continue;
    }
    hang_up(it->second->link);
    hang_up(it->second->bulk);
    it = partners_.erase(it);
  }
}

Partners::~Partners() {
  for (const auto& [link, node] : links_) context_.network.close(link);
}

void Partners::drop_evicted() {
  drop_if([&](NodeId node, const Partner& /*partner*/) { return context_.table.is_evicted(node); });
}

Partners::Partner* Partners::reach(NodeId node) {
  if (const auto it = partners_.find(node); it != partners_.end()) return it->second.get();
  if (!context_.table.members.contains(node) || context_.table.is_evicted(node)) return nullptr;
  Partner& partner = *(partners_[node] = std::make_unique<Partner>());
  partner.link = dial(node);
  partner.dialled = partner.heard = partner.needed = context_.now;
  return &partner;
}

LinkId Partners::dial(NodeId node) {
  const LinkId link = dial_peer(context_, node);
  links_[link] = node;
  return link;
}

void Partners::hang_up(LinkId& link) {
  if (links_.erase(link) != 0) context_.network.close(link);
  link = kNoLink;
}

void Partners::redial(NodeId node, Partner& partner) {
  hang_up(partner.link);
  partner.link = dial(node);
  partner.dialled = context_.now;
  hooks_.relinked(node);
  ping(node, partner);
}

LinkId Partners::bulk_link(NodeId node) {
  Partner* partner = reach(node);
  if (partner == nullptr || partner->suspected) return kNoLink;
  if (partner->bulk == kNoLink) partner->bulk = dial(node);
  partner->needed = context_.now;
  return partner->bulk;
}

void Partners::drop_bulk_link(NodeId node) {
  if (const auto it = partners_.find(node); it != partners_.end()) hang_up(it->second->bulk);
  hooks_.bulk_link_lost(node);
}

bool Partners::takes_writes(NodeId node) {
  const Partner* partner = reach(node);
  return partner != nullptr && !partner->suspected &&
         context_.network.backlog(partner->link) < kMaxWriteBacklog;
}

bool Partners::is_full(NodeId node) {
  const Partner* partner = reach(node);
  return partner != nullptr && partner->full;
}

Partners::Grant Partners::grant_from(NodeId node) {
  Partner* partner = reach(node);
  if (partner == nullptr) return {};
  const Duration term = context_.settings.read_lease;
  if (term > 0s && context_.now - partner->pinged > term / kRenewalsPerLease) ping(node, *partner);
  return partner->grant;
}

void Partners::request_grant(NodeId node) {
  Partner* partner = reach(node);
  if (partner == nullptr) return;
  partner->grant_wanted = grants_wanted_ = true;
  context_.turn_by(context_.now);
}

void Partners::on_turn() {
  if (!std::exchange(grants_wanted_, false)) return;
  for (auto& [node, partner] : partners_) {
    // One request at a time: reads that arrive meanwhile ask again when its answer wakes them.
    if (std::exchange(partner->grant_wanted, false) && partner->awaited_ping <= partner->grant.ping) {
      ping(node, *partner);
      partner->awaited_ping = pings_;
    }
  }
}

void Partners::ping(NodeId node, Partner& partner) {
  partner.pinged = context_.now;
  ++pings_;
  send(node, Ping{pings_, context_.now, context_.settings.read_lease, hooks_.finished_below(node)});
}

void Partners::probe() {
  if (partners_.empty()) return;
  auto next = partners_.upper_bound(last_probed_);
  if (next == partners_.end()) next = partners_.begin();
  auto& [node, partner] = *next;
  last_probed_ = node;
  // A backlog of probes would only add to the queue that they measure.
  if (partner->suspected || partner->probe > partner->grant.ping) return;
  ping(node, *partner);
  partner->probe = pings_;
}

NodeId Partners::node_at(LinkId link) const {
  const auto it = links_.find(link);
  return it != links_.end() ? it->second : kNoNode;
}

void Partners::on_pong(NodeId node, const Pong& pong) {
  Partner& partner = *partners_.at(node);
  if (partner.awaited_ping > partner.grant.ping || partner.suspected) context_.wake_parked();
  const Duration round_trip = context_.now - std::clamp(pong.asked, partner.dialled, context_.now);
  partner.shortest = std::min(partner.shortest, round_trip);
  if (pong.number == partner.probe && partner.grant.ping != 0)
    context_.budget.on_probe(round_trip, partner.shortest);
  partner.grant = {pong.number, pong.asked, pong.lease, pong.clock};
  partner.heard = context_.now;
  partner.missed_heartbeats = partner.breaks = 0;
  partner.suspected = false;
  partner.full = pong.full;
}

void Partners::on_close(LinkId link) {
  const NodeId node = node_at(link);
  if (node == kNoNode) return;
  Partner& partner = *partners_.at(node);
  if (link == partner.bulk) return drop_bulk_link(node);
  context_.network.note("partner_link_broke");
  if (++partner.breaks == 1) return redial(node, partner);
  hang_up(partner.link);
  suspect(partner);
}

void Partners::suspect(Partner& partner) {
  if (std::exchange(partner.suspected, true)) return;
  news_ = true;
  context_.turn_by(context_.now);
}

void Partners::on_heartbeat(const absl::btree_set<NodeId>& named) {
  const Instant now = context_.now;
  const Settings& settings = context_.settings;
  for (const NodeId node : named) {
    if (Partner* partner = reach(node)) partner->needed = now;
  }
  drop_if(
      [&](NodeId /*node*/, const Partner& partner) { return now - partner.needed > settings.link_timeout; });
  for (auto& [node, partner] : partners_) {
    // It creeps up, so that a route which has become longer is not taken for a queue for ever.
    if (partner->shortest < settings.grace()) partner->shortest += partner->shortest / 128;
    // Counting heartbeats as well as time keeps a node that was itself paused from blaming everybody.
    const bool unanswered = ++partner->missed_heartbeats > 2;
    if (unanswered && now - partner->heard > settings.silence) suspect(*partner);
    const bool stuck = unanswered && now - std::max(partner->heard, partner->dialled) > settings.link_timeout;
    if (partner->link == kNoLink || stuck) {
      redial(node, *partner);
    } else {
      ping(node, *partner);
    }
  }
}

std::vector<NodeId> Partners::suspects() const {
  std::vector<NodeId> nodes;
  for (const auto& [node, partner] : partners_) {
    if (partner->suspected) nodes.push_back(node);
  }
  return nodes;
}

}  // namespace pagepool
