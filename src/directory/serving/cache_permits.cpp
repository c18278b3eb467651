#include "directory/serving/cache_permits.h"

#include "base/check.h"

namespace pagepool::directory {

CachePermits::CachePermits(Term& term) : term_(term), inherited_end_(term.now() + term.longest().host_lease) {
  for (const auto& [id, record] : term_.table.regions()) {
    if (record.sealed) inherited_.insert(id);
  }
}

bool CachePermits::on_ask(LinkId link, ClientId client, AskPermit ask) {
  if (ask.regions.size() > kMostCachedRegions) return false;
  Holder& holder = holders_[client];
  if (const auto live = term_.table.clients().find(client); live != term_.table.clients().end()) {
    holder.first = live->second.first;
    holder.name = live->second.name;
  }
  const bool has_new_link = std::exchange(holder.link, link) != link;
  if (has_new_link && awaited_.contains(client)) term_.outbox.send(link, recall_);
  if (holder.regions != ask.regions) ++first_asks_;
  holder.regions = std::move(ask.regions);
  asking_.insert(client);
  return true;
}

void CachePermits::on_recalled(ClientId client, const Recall& recall) {
  if (recall.number == recall_.number) awaited_.erase(client);
}

void CachePermits::on_left(ClientId client) {
  awaited_.erase(client);
  asking_.erase(client);
  if (const auto held = holders_.extract(client)) release(client, held.mapped());
}

void CachePermits::release(ClientId client, const Holder& holder) {
  if (!term_.table.clients().contains(client)) term_.outbox.close(holder.link);
}

void CachePermits::run() {
  // Answers cost a commit, so those that only extend a permit wait for each other.
  const Duration interval = term_.settings.host_lease / 20;
  if (!asking_.empty() && answers_.fires(term_.now(), interval, first_asks_)) {
    term_.prove_leadership();  // The next leader waits one lease from its start, so a deposed one must permit
                               // nothing.
    for (const ClientId client : std::exchange(asking_, {})) answer(client, holders_.at(client));
  }
  if (!sweep_.fires(term_.now(), interval)) return;
  std::erase_if(holders_, [&](const auto& entry) {
    const auto& [client, holder] = entry;
    if (term_.now() < holder.end || asking_.contains(client)) return false;
    release(client, holder);
    return true;
  });
}

void CachePermits::answer(ClientId client, Holder& holder) {
  if (!term_.table.clients().contains(client) || term_.outbox.peer(holder.link) == nullptr) return;
  Permit permit{term_.settings.host_lease};
  for (const uint32_t region : holder.regions) {
    const auto found = term_.table.regions().find(region);
    if (found == term_.table.regions().end()) {
      permit.dropped.push_back(region);
    } else if (found->second.sealed && region != recall_.region) {
      permit.regions.push_back(region);
    }
  }
  // It may never get this one, and keep an earlier permit that was longer.
  holder.end = std::max(holder.end, term_.now() + permit.term);
  term_.outbox.send(holder.link, permit);
}

Instant CachePermits::recall(uint32_t region) {
  POOL_CHECK(recall_.region == 0 && awaited_.empty(), "the recall of region {} has not ended",
             recall_.region);
  recall_ = {region, recall_.number + 1};
  Instant last_end = inherited_.contains(region) ? inherited_end_ : Instant::min();
  for (const auto& [client, holder] : holders_) {
    if (std::ranges::find(holder.regions, region) == holder.regions.end()) continue;
    awaited_[client] = holder.end;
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

bool CachePermits::has_stopped(ClientId client) const {
  if (may_be_inherited()) return false;
  return std::ranges::none_of(holders_, [&](const auto& entry) {
    const auto& [id, holder] = entry;
    return (id == client || holder.first == client) && term_.now() < holder.end;
  });
}

bool CachePermits::have_retired_stopped() const {
  return !may_be_inherited() && names_of_retired_holders().empty();
}

absl::btree_set<std::string_view> CachePermits::names_of_retired_holders() const {
  absl::btree_set<std::string_view> names;
  for (const auto& [client, holder] : holders_) {
    if (term_.now() < holder.end && !term_.table.clients().contains(client)) names.insert(holder.name);
  }
  return names;
}

bool CachePermits::watches(ClientId client, LinkId link) const {
  const auto holder = holders_.find(client);
  return holder != holders_.end() && holder->second.link == link;
}

}  // namespace pagepool::directory
