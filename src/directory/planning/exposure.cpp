#include "directory/planning/exposure.h"

#include "directory/planning/zones.h"

namespace pagepool::directory {
namespace {

/// As Chooser::offer() judges it for a repair.
bool could_stand_in(const ServerEntry& server) {
  return !server.members.empty() && server.record.health.reason != SickReason::kCutFromServers &&
         (!server.is_draining() || server.usage.copies > 0);
}

bool has_settled_in(const Term& term, const ServerEntry& server) {
  const auto is_ready = [&](const ShardEntry* shard) { return term.watch.is_ready(shard->id()); };
  return server.is_complete() && std::ranges::all_of(server.members, is_ready) &&
         term.watch.is_probed(server);
}

bool may_crowd_a_zone(const ServerEntry& server) {
  return server.record.drain.allow_same_zone ||
         (server.is_to_restart() && server.record.absence.stop == kInOneZone);
}

bool keeps_zones_apart(const Term& term, const ShardEntry& shard) {
  const ServerEntry& server = *shard.server;
  if (server.record.declared_dead || may_crowd_a_zone(server)) return false;
  // Its copies are gone, and its zone has all the room that it is going to have.
  if (shard.record.dead && has_settled_in(term, server)) return false;
  return shard.record.member.awaited || std::ranges::any_of(term.table.servers(), [&](const auto& listed) {
           return listed.second.zone() == server.zone() && could_stand_in(listed.second);
         });
}

}  // namespace

bool binds_zones(const Term& term, const ServerEntry& server) {
  return std::ranges::any_of(server.evicted, [&](const ShardEntry* shard) {
    return !shard->runs.empty() && keeps_zones_apart(term, *shard);
  });
}

bool must_avoid_zone(const Term& term, const Lineage& lineage, std::string_view zone) {
  return std::ranges::any_of(std::array{lineage.former, lineage.survivor}, [&](ShardId id) {
    const ShardEntry& shard = term.table.shard(id);
    return shard.evicted() && shard.server->zone() != zone && keeps_zones_apart(term, shard);
  });
}

uint64_t pages_in_one_zone(const Table& table) {
  uint64_t copies = 0;
  for (const auto& [id, server] : table.servers()) copies += pages_in_zone_of(table, server);
  uint64_t pages = copies / 2;
  table.for_each_damaged([&](Range range, const Placement& run) {
    const Lineage& lineage = run.lineage;
    const auto is_beside_survivor = [&](ShardId id) {
      return !lineage.succeeds_survivor(id) &&
             table.shard(id).server->zone() == table.shard(lineage.survivor).server->zone();
    };
    if (std::ranges::any_of(lineage.partial_backups, is_beside_survivor)) pages += range.size();
  });
  return pages;
}

uint64_t pages_in_one_zone_unasked(const Term& term) {
  const Table& table = term.table;
  absl::btree_set<std::string_view> zones;
  for (const auto& [id, server] : table.servers()) {
    if (server.takes_copies()) zones.insert(server.zone());
  }
  if (zones.size() < 2) return 0;
  uint64_t allowed = 0;
  for (const auto& [id, server] : table.servers()) {
    if (server.record.drain.allow_same_zone) allowed += server.record.drain.copies;
  }
  // A move by hand into the backup's zone needs consent.
  for (const PageKey key : table.pins()) {
    const auto* run = table.runs().find(key);
    if (run != nullptr && run->value.has_two_copies() &&
        table.shard(run->value.primary).server->zone() == table.shard(run->value.backup).server->zone())
      ++allowed;
  }
  return std::max(pages_in_one_zone(table), allowed) - allowed;
}

}  // namespace pagepool::directory
