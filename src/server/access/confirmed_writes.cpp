#include "server/access/confirmed_writes.h"

namespace pagepool {

bool ConfirmedWrites::contains(HostId host, uint64_t sequence) const {
  const auto it = by_host_.find(host);
  return it != by_host_.end() && confirms(it->second, sequence);
}

void ConfirmedWrites::learn(HostId host, Confirmation confirmation) {
  absorb(by_host_[host], std::move(confirmation));
}

void ConfirmedWrites::learn_from_host(HostId host, Confirmation confirmation) {
  if (confirmation.floor > 1) news_.insert(host);
  learn(host, std::move(confirmation));
}

void ConfirmedWrites::learn_from_agent(GuestConfirmations& news) {
  for (GuestConfirmation& guest : news.guests) {
    if (!context_.table.roster.is_live(guest.host, guest.nonce)) continue;
    if (news.pass_on) news_.insert(guest.host);
    learn(guest.host, std::move(guest.confirmation));
  }
}

void ConfirmedWrites::pass_on(Partners& partners, const absl::btree_set<NodeId>& nodes) {
  Confirmations news;
  for (const HostId host : std::exchange(news_, {})) {
    Confirmation fresh = catch_up(passed_on_[host], by_host_[host]);
    if (fresh.floor != 0) news.hosts.push_back({host, std::move(fresh)});
  }
  const absl::btree_set<LinkId> told_before = std::exchange(told_, {});
  for (const NodeId node : nodes) {
    const LinkId link = partners.link_to(node);
    if (link == kNoLink) continue;
    told_.insert(link);
    Confirmations everything;
    if (!told_before.contains(link)) {
      for (const auto& [host, confirmation] : passed_on_) everything.hosts.push_back({host, confirmation});
    }
    const Confirmations& message = everything.hosts.empty() ? news : everything;
    if (!message.hosts.empty()) context_.network.send(link, message);
  }
}

void ConfirmedWrites::start_sweep() {
  const auto is_retired = [&](const auto& entry) { return context_.table.roster.is_retired(entry.first); };
  absl::erase_if(by_host_, is_retired);
  absl::erase_if(passed_on_, is_retired);
  sweeping_ = true;
}

void ConfirmedWrites::on_turn() {
  if (!sweeping_) return;
  sweeping_ = context_.copies.records.sweep([&](const WriteRecord& record) {
    return contains(record.host, record.sequence) || context_.table.roster.is_retired(record.host);
  });
  if (sweeping_) context_.turn_by(context_.now);
}

}  // namespace pagepool
