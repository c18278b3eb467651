#include "server/access/waiting_clients.h"

#include "protocol/levels.h"

namespace pagepool {

const RangeMap<Placement>::Entry* WaitingClients::closed_run(PageKey key, bool writes) const {
  const auto* run = context_.table.runs.find(key);
  if (run == nullptr) return nullptr;
  const Placement& placement = run->value;
  // A client that has lost the primary awaits this shard's promotion.
  if (placement.primary != context_.self) return placement.backup == context_.self ? run : nullptr;
  const bool is_closed =
      placement.condition != Condition::kServed || context_.table.is_closed_to(key, writes) ||
      (writes && placement.phase() == Phase::kAlone) || partners_.is_suspected(placement.backup);
  return is_closed ? run : nullptr;
}

bool WaitingClients::add(LinkId link, const Access& access) {
  const bool writes = is_write(access.operation);
  const auto* run = closed_run(access.key, writes);
  if (run == nullptr) return false;
  auto& links =
      waits_.try_emplace({run->range.first, writes}, Wait{run->range, run->value.epoch}).first->second.links;
  if (links.size() > 2 * sessions_.size())
    absl::erase_if(links, [&](LinkId known) { return !sessions_.has(known); });
  links.insert(link);
  return true;
}

void WaitingClients::on_change() {
  absl::btree_set<LinkId> links;
  absl::erase_if(waits_, [&](const auto& listed) {
    const auto& [key, wait] = listed;
    const auto* run = closed_run(key.first, key.second);
    if (run != nullptr && run->range == wait.range && run->value.epoch == wait.epoch) return false;
    links.insert(wait.links.begin(), wait.links.end());
    return true;
  });
  for (const LinkId link : links) {
    if (sessions_.has(link)) context_.network.send(link, TryAgain{});
  }
}

}  // namespace pagepool
