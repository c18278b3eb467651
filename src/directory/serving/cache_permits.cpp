#include "directory/serving/cache_permits.h"

namespace pagepool::directory {

CachePermits::CachePermits(Term& term) : term_(term), inherited_end_(term.now() + term.settings.host_lease) {
  for (const auto& [id, record] : term_.table.regions()) {
    if (record.sealed) inherited_.insert(id);
  }
}

bool CachePermits::on_ask(LinkId link, HostId host, AskPermit ask) {
  if (ask.regions.size() > kMostCachedRegions) return false;
  Holder& holder = holders_[host];
  if (term_.table.hosts().contains(host)) holder.first = term_.table.hosts().at(host).first;
  const bool has_new_link = std::exchange(holder.link, link) != link;
  if (has_new_link && awaited_.contains(host)) term_.outbox.send(link, recall_);
  if (holder.regions != ask.regions) ++first_asks_;
  holder.regions = std::move(ask.regions);
  asking_.insert(host);
  return true;
}

void CachePermits::on_recalled(HostId host, const Recall& recall) {
  if (recall.number == recall_.number) awaited_.erase(host);
}

void CachePermits::on_left(HostId host) {
  awaited_.erase(host);
  asking_.erase(host);
  if (const auto held = holders_.extract(host)) release(host, held.mapped());
}

void CachePermits::release(HostId host, const Holder& holder) {
  if (!term_.table.hosts().contains(host)) term_.outbox.close(holder.link);
}

void CachePermits::run() {
  // Answers cost a commit, so those that only extend a permit wait for each other.
  const Duration interval = term_.settings.host_lease / 20;
  if (!asking_.empty() && answers_.fires(term_.now(), interval, first_asks_)) {
    term_.confirm();  // The next leader waits one term from its start, so a deposed one must permit nothing.
    for (const HostId host : std::exchange(asking_, {})) answer(host, holders_.at(host));
  }
  if (!sweep_.fires(term_.now(), interval)) return;
  std::erase_if(holders_, [&](const auto& entry) {
    const auto& [host, holder] = entry;
    if (term_.now() < holder.end || asking_.contains(host)) return false;
    release(host, holder);
    return true;
  });
}

void CachePermits::answer(HostId host, Holder& holder) {
  if (!term_.table.hosts().contains(host) || term_.outbox.peer(holder.link) == nullptr) return;
  Permit permit{term_.settings.host_lease};
  for (const uint32_t region : holder.regions) {
    const auto found = term_.table.regions().find(region);
    if (found == term_.table.regions().end()) {
      permit.dropped.push_back(region);
    } else if (found->second.sealed && region != recall_.region) {
      permit.regions.push_back(region);
    }
  }
  holder.end = term_.now() + permit.term;
  term_.outbox.send(holder.link, permit);
}

Instant CachePermits::recall(uint32_t region) {
  recall_ = {region, recall_.number + 1};
  Instant last_end = inherited_.contains(region) ? inherited_end_ : Instant::min();
  for (const auto& [host, holder] : holders_) {
    if (std::ranges::find(holder.regions, region) == holder.regions.end()) continue;
    awaited_[host] = holder.end;
    last_end = std::max(last_end, holder.end);
    if (term_.outbox.peer(holder.link) != nullptr) term_.outbox.send(holder.link, recall_);
  }
  return last_end;
}

bool CachePermits::is_recalled() const {
  if (inherited_.contains(recall_.region) && term_.now() < inherited_end_) return false;
  return std::ranges::all_of(awaited_, [&](const auto& awaited) { return term_.now() >= awaited.second; });
}

void CachePermits::end_recall() {
  if (!awaited_.empty()) term_.outbox.note("cache_recall_unanswered");
  awaited_.clear();
  recall_.region = 0;
}

bool CachePermits::has_stopped(HostId host) const {
  if (!inherited_.empty() && term_.now() < inherited_end_) return false;
  return std::ranges::none_of(holders_, [&](const auto& entry) {
    const auto& [id, holder] = entry;
    return (id == host || holder.first == host) && term_.now() < holder.end;
  });
}

bool CachePermits::watches(HostId host, LinkId link) const {
  const auto holder = holders_.find(host);
  return holder != holders_.end() && holder->second.link == link;
}

}  // namespace pagepool::directory
