#include "server/access/confirmed_writes.h"

namespace pagepool {

bool ConfirmedWrites::contains(HostId host, uint64_t sequence) const {
  const auto it = by_host_.find(host);
  return it != by_host_.end() && sequence < it->second.floor &&
         !std::ranges::binary_search(it->second.open, sequence);
}

void ConfirmedWrites::learn(HostId host, Confirmation confirmation) {
  Confirmation& known = by_host_[host];
  // They come by several routes, so out of order. A later one has a higher floor or fewer exceptions.
  if (confirmation.floor < known.floor) return;
  if (confirmation.floor == known.floor && confirmation.open.size() >= known.open.size()) return;
  known = std::move(confirmation);
  std::ranges::sort(known.open);
}

void ConfirmedWrites::learn_from_host(HostId host, Confirmation confirmation) {
  learn(host, std::move(confirmation));
  if (by_host_[host].floor > 1) news_.insert(host);
}

Confirmations ConfirmedWrites::take_news() {
  Confirmations news;
  for (const HostId host : std::exchange(news_, {})) news.hosts.push_back({host, by_host_[host]});
  return news;
}

void ConfirmedWrites::start_sweep() {
  absl::erase_if(by_host_, [&](const auto& entry) { return context_.table.roster.is_retired(entry.first); });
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
