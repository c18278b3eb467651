#include "directory/table/fallback.h"

namespace pagepool {
namespace {

bool share_a_zone(const Table& table, ShardId one, ShardId other) {
  return table.shard(one).server->zone() == table.shard(other).server->zone();
}

/// Whether the change appoints the first partial backup in the survivor's zone.
bool enters_one_zone(const Table& table, const Placement& before, const Placement& after) {
  if (after.phase() != Phase::kFilling) return false;
  const auto is_beside_survivor = [&](ShardId id) { return share_a_zone(table, id, after.primary); };
  return is_beside_survivor(after.incoming) && !is_beside_survivor(after.lineage.former) &&
         std::ranges::none_of(before.lineage.partial_backups, is_beside_survivor);
}

/// Pages pass from a retained copy to its successor, once that is a partial backup of the same lineage.
std::vector<ShardId> with_successors(const Table& table, const std::vector<ShardId>& fallback,
                                     const Lineage& lineage) {
  const auto server_of = [&](ShardId id) { return table.shard(id).server; };
  std::vector<ShardId> shards{lineage.former};
  std::ranges::copy_if(lineage.partial_backups, std::back_inserter(shards), [&](ShardId id) {
    return std::ranges::count(fallback, server_of(id), server_of) > 0;
  });
  return shards;
}

bool keeps_fallback(const Table& table, const Placement& before, const Placement& after) {
  const bool shows_other_writes =
      (!after.lineage.adopted_writes.empty() && !after.is_in_fallbacks_lineage()) ||
      (before.phase() == Phase::kMerging && after.has_two_copies());
  const bool is_apart = after.has_two_copies() && !share_a_zone(table, after.primary, after.backup);
  // A member frees its copy as the lineage ends.
  const auto keeps_its_copy = [&](ShardId id) {
    const ShardEntry& shard = table.shard(id);
    return shard.evicted() ? !shard.record.dead : after.lineage.is_partial_backup(id);
  };
  return !after.fallback.empty() && !shows_other_writes && !is_apart &&
         std::ranges::all_of(after.fallback, keeps_its_copy);
}

}  // namespace

void update_fallback(const Table& table, const Placement& before, Placement& after) {
  if (before.fallback.empty() && enters_one_zone(table, before, after)) {
    after.fallback = {after.lineage.former};
    std::ranges::copy(before.lineage.partial_backups, std::back_inserter(after.fallback));
  }
  if (after.is_in_fallbacks_lineage()) after.fallback = with_successors(table, after.fallback, after.lineage);
  if (before.is_in_fallbacks_lineage() && after.has_two_copies())
    after.fallback_writes = before.lineage.adopted_writes;
  if (keeps_fallback(table, before, after)) return;
  after.fallback.clear();
  after.fallback_writes.clear();
}

}  // namespace pagepool
