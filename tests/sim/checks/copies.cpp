#include "checks/copies.h"

#include <ranges>

namespace pagepool::sim {

Copies::Copies(Pool& pool, CommittedTable& table, const Arrivals& arrivals)
    : pool_(pool), table_(table), arrivals_(arrivals) {
  table.listen([this](Range range, const Placement& before, const Placement& after) {
    if (drops_useless_partial_backup(before, after)) note_dropped(range, before, after);
    const bool is_gone = !after.exists() || after.condition == Condition::kLost;
    if (!is_gone && after.backup == kNoShard) return;
    dropped_.erase(range);
    partial_writes_.erase(partial_writes_.lower_bound(range.first), partial_writes_.lower_bound(range.end));
    if (is_gone) shown_.erase(shown_.lower_bound(range.first), shown_.lower_bound(range.end));
  });
}

// With the former replica dead, the survivor's crash loses the run whatever a partial backup holds.
bool Copies::drops_useless_partial_backup(const Placement& before, const Placement& after) const {
  const auto is_kept = [](const Placement& run) {
    return run.condition == Condition::kServed && run.backup == kNoShard;
  };
  return is_kept(before) && is_kept(after) && after.epoch > before.epoch && before.incoming != kNoShard &&
         !table_.is_evicted(before.incoming) && table_.table().shard(before.lineage.former).record.dead;
}

void Copies::note_dropped(Range range, const Placement& before, const Placement& after) {
  auto parts = dropped_.entries(range);
  for (const Range gap : dropped_.gaps(range)) parts.push_back({gap, {}});
  for (auto& [part, partial_backups] : parts) {
    std::ranges::copy_if(
        before.lineage.partial_backups, std::back_inserter(partial_backups),
        [&](ShardId partial_backup) { return !after.lineage.is_partial_backup(partial_backup); });
    dropped_.assign(part, partial_backups);
  }
}

size_t Copies::copies_due(PageKey key, uint64_t version) const {
  const auto found = partial_writes_.find(key);
  return found != partial_writes_.end() && version <= found->second ? 1 : 2;
}

// With a write, the earlier ones to its page are adopted. The former replica need not have stored them yet.
bool Copies::holds_adopted(const ShardProcess& shard, PageKey key, uint64_t version) const {
  const Lineage& lineage = table_.placement(key).lineage;
  if (lineage.adopted_writes.empty()) return false;
  const auto sent = sent_.find({lineage.former, key});
  if (sent == sent_.end()) return false;
  bool is_adopted = false;
  for (const auto& [id, made] : std::views::reverse(sent->second)) {
    is_adopted = is_adopted || lineage.adopts(id);
    if (is_adopted && made.count >= version && shard.can_finish(lineage.former, key, made)) return true;
  }
  return false;
}

// A crashed server's memory stays as it was, so a copy that was lost to a crash still counts. Any other copy
// must have reached the next process.
size_t Copies::copies_of(PageKey key, uint64_t version, Time running_at) const {
  const auto holds = [&](const ShardProcess* shard) {
    return shard->newest_count(key) >= version || holds_adopted(*shard, key, version);
  };
  return std::ranges::count_if(pool_.servers(), [&](const Server& server) {
    if (server.state == Server::State::kSwitchedOff || server.stopped_at < running_at ||
        server.later != nullptr)
      return false;
    return std::ranges::any_of(server.shards, holds);
  });
}

void Copies::on_shard_sent(ShardProcess& shard, Socket& socket, const Frame& frame) {
  if_holds<Replicate>(frame, [&](const Replicate& write) {
    sent_[{shard.id(), write.record.key}][write.id] = write.record.conflict ? Version{} : write.version;
  });
  arrivals_.if_served(socket, frame, [&](const Arrivals::Arrival& arrival, const Answer& answer) {
    if (arrival.access.operation != Operation::scan)
      return on_shown(shard, arrival.access.key, answer.version);
    table_.for_each_followed(arrival.pages,
                             [&](PageKey key) { on_shown(shard, key, shard.stored_count(key)); });
  });
}

// The old primary stores a write last. Once it is dead, whether it had done so makes no difference.
bool Copies::is_left_by_the_dead(const ShardProcess& shard, PageKey key, uint64_t version) const {
  const Placement& run = table_.placement(key);
  const Placement* believed = shard.placement(key);
  const Version stored = shard.find(key).stamp.version;
  return run.backup == kNoShard && table_.table().shard(run.lineage.former).record.dead &&
         believed != nullptr && stored.count >= version && stored.epoch < believed->primary_since;
}

void Copies::on_shown(const ShardProcess& shard, PageKey key, uint64_t version) {
  const Placement& placement = table_.placement(key);
  if (version == 0 || !placement.exists() || placement.condition == Condition::kLost) return;
  if (version <= shown_[key]) return;
  shown_[key] = version;
  if (is_left_by_the_dead(shard, key, version))
    partial_writes_[key] = std::max(partial_writes_[key], version);
  POOL_CHECK(copies_of(key, version) >= copies_due(key, version),
             "P2: {} shows version {} of page {} before two servers have it", shard.name(), version,
             describe_page(key));
}

void Copies::note_partial_write(const ShardProcess& shard) {
  dropped_.for_each(kEverything, [&](Range range, const std::vector<ShardId>& partial_backups) {
    if (std::ranges::none_of(partial_backups,
                             [&](ShardId partial_backup) { return shard.has_been(partial_backup); }))
      return;
    table_.for_each_followed(range, [&](PageKey key) {
      partial_writes_[key] = std::max(partial_writes_[key], shard.newest_count(key));
    });
  });
}

void Copies::on_shard_given(ShardProcess& shard, Socket& /*socket*/, const Frame& frame) {
  if_holds<Handover>(frame, [&](const Handover& handover) { changed_.push_back(handover.range); });
  if_holds<View>(frame, [&](const View& view) {
    note_partial_write(shard);
    if (view.complete) changed_.push_back(kEverything);
    for (const Run& run : view.runs) changed_.push_back(run.range);
  });
}

void Copies::on_shard_step(ShardProcess& /*shard*/) {
  for (const Range range : changed_) audit(range);
  changed_.clear();
}

bool Copies::had_backup_since(PageKey key, Time since) const {
  const CommittedTable::Past& past = table_.followed().at(key);
  for (auto era = past.rbegin(); era != past.rend(); ++era) {
    if (era->placement.backup != kNoShard) return true;
    if (era->began < since) break;
  }
  return false;
}

void Copies::audit_since(Time asked) const {
  for (const auto& [key, version] : shown_) {
    // The run may have lost its backup, and then a partial backup, while the answer was on its way.
    const size_t due = had_backup_since(key, asked) ? copies_due(key, version) : 2;
    POOL_CHECK(copies_of(key, version, asked) >= due,
               "P2: the check passes, and one restart would lose version {} of page {}", version,
               describe_page(key));
  }
}

void Copies::audit(Range range) const {
  for (auto it = shown_.lower_bound(range.first); it != shown_.end() && it->first < range.end; ++it) {
    const auto [key, version] = *it;
    POOL_CHECK(copies_of(key, version) >= copies_due(key, version),
               "P2: the second copy of version {} of page {} was discarded", version, describe_page(key));
  }
}

}  // namespace pagepool::sim
