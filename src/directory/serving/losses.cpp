#include "directory/serving/losses.h"

namespace pagepool::directory {

// It asks the repair rule itself what it would make of each run, so that the two cannot disagree.
bool find_loss(const Term& term, std::span<const ShardEntry* const> doomed, const transition::Fates& present,
               const std::function<bool(const Loss&)>& wanted) {
  const Table& table = term.table;
  const auto is_doomed = [&](ShardId id) { return std::ranges::count(doomed, id, &ShardEntry::id) > 0; };
  const transition::Fates fates = [&](ShardId id) {
    return is_doomed(id) ? transition::Fate::kDead : present(id);
  };
  bool found = false;
  const auto nobody = [](ShardId /*beside*/) { return kNoShard; };
  const auto judge = [&](Range range, const Placement& run) {
    if (found) return;
    const Placement after = transition::repair(run, fates, nobody, table.next_epoch()).value_or(run);
    const bool waits = after.awaits_sources();
    if (!waits && after.condition != Condition::kLost) return;
    const auto is_named = [&](const ShardEntry* shard) { return after.lineage.names(shard->id()); };
    found = wanted(
        {region_of(range.first), range.size(), waits, !waits || std::ranges::any_of(doomed, is_named)});
  };
  RangeSet judged;
  for (const ShardEntry* shard : doomed) {
    for (const auto* next = shard->runs.first_from(0); next != nullptr && !found;
         next = shard->runs.first_from(next->range.end)) {
      table.runs().for_each(next->range, [&](Range range, const Placement& run) {
        if (judged.find(range.first) == nullptr) judge(range, run);
      });
      judged.assign(next->range, {});
    }
  }

  // The table does not show that a primary's copy of a page is damaged.
  const auto is_away = [&](ShardId id) {
    return table.shards().contains(id) && fates(id) == transition::Fate::kAway;
  };
  for (const auto& [id, shard] : table.shards()) {
    if (found) break;
    if (shard.evicted() || is_doomed(id)) continue;
    found = std::ranges::any_of(term.watch.contact(id).withheld, [&](const WithheldPages& some) {
      return table.regions().contains(some.region) && std::ranges::any_of(some.awaited, is_doomed) &&
             wanted({some.region, some.pages, std::ranges::any_of(some.awaited, is_away)});
    });
  }
  return found;
}

}  // namespace pagepool::directory
