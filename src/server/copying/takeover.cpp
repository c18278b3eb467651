#include "server/copying/takeover.h"

namespace pagepool {

void Takeover::begin(Range range, bool was_backup) {
  contested_until_ = callers_.evicted_leases_end();
  if (context_.now < contested_until_) {
    context_.network.note("promotion_waits_for_lease");
    contested_.assign(range, true);
  }
  if (!was_backup) return;
  const ShardId former = context_.table.placement_of(range.first)->lineage.former;
  for (const auto& [key, write] : backup_.unfinished_in(range, former)) unsettled_[key] = {write};
}

void Takeover::on_change(Range range) {
  for (auto it = unsettled_.lower_bound(range.first); it != unsettled_.end() && it->first < range.end;) {
    const Placement* placement = context_.table.placement_of(it->first);
    // A merge serves nothing until all of it is on two servers.
    if (placement == nullptr || !placement->has_one_copy()) {
      it = unsettled_.erase(it);
      continue;
    }
    const TransferPlan plan{.purpose = Purpose::kFill,
                            .priority = Priority::kAwaited,
                            .to = placement->incoming,
                            .epoch = placement->epoch,
                            .origin = context_.self,
                            .range = only(it->first),
                            .insistent = true};
    it->second.copy = plan.to != kNoShard ? transfers_.start(plan) : nullptr;
    it->second.is_refused = false;
    ++it;
  }
}

std::vector<WithheldPages> Takeover::stranded() const {
  std::vector<WithheldPages> counts;
  for (const auto& [key, page] : unsettled_) {
    if (!page.is_stranded()) continue;
    if (counts.empty() || counts.back().region != region_of(key)) counts.push_back({region_of(key)});
    ++counts.back().pages;
  }
  return counts;
}

bool Takeover::is_indispensable(PageKey key) const {
  const Placement* placement = context_.table.placement_of(key);
  return placement != nullptr && placement->lineage.former != kNoShard &&
         context_.table.is_dead(placement->lineage.former);
}

bool Takeover::is_adopted(PageKey key, const Unsettled& page) const {
  const Placement* placement = context_.table.placement_of(key);
  return placement != nullptr && placement->lineage.adopts(page.write);
}

// The former replica has the bytes of each write, and lacks only the word that this shard has them too.
void Takeover::ask_to_adopt() {
  ask_at_ = context_.now + context_.settings.heartbeat;
  for (auto it = unsettled_.begin(); it != unsettled_.end();) {
    const auto& [range, run] = *context_.table.runs.find(it->first);
    Adopt request{range, run.epoch};
    bool is_stranded = false;
    for (; it != unsettled_.end() && it->first < range.end; ++it) {
      is_stranded = is_stranded || it->second.is_stranded();
      if (it->second.write != 0 && request.writes.size() < kMostAdoptedWrites)
        request.writes.push_back(it->second.write);
    }
    std::ranges::sort(request.writes);
    if (is_stranded && run.lineage.adopted_writes.empty() && !request.writes.empty())
      directory_.send(request);
  }
}

void Takeover::on_turn() {
  if (!contested_.empty() && context_.reached(contested_until_)) {
    contested_ = {};
    context_.wake_parked();
  }
  absl::erase_if(unsettled_, [&](auto& entry) {
    auto& [key, page] = entry;
    if (page.copy && page.copy->take_setback()) page.is_refused = true;
    if (is_adopted(key, page)) {
      context_.network.note("unfinished_write_adopted");
      context_.wake_parked();
      return true;
    }
    const std::shared_ptr<Transfer>& copy = page.copy;
    if (copy ? copy->state() != Transfer::State::kDone : !is_indispensable(key)) return false;
    context_.network.note(copy ? "unfinished_write_settled" : "unfinished_write_outlived_its_primary");
    context_.wake_parked();
    return true;
  });
  if (!unsettled_.empty() && context_.reached(ask_at_)) ask_to_adopt();
}

}  // namespace pagepool
