#include "directory/planning/exposure.h"

#include <fmt/core.h>

#include <numeric>

#include "directory/planning/zones.h"

namespace pagepool::directory {
namespace {

bool is_consented_for(const ServerEntry& server) {
  return server.record.declared_dead || server.record.drain.allow_same_zone ||
         (server.is_to_restart() && server.record.absence.stop == kInOneZone);
}

bool awaits_repair(const ServerEntry& server) {
  return std::ranges::any_of(server.evicted, [](const ShardEntry* shard) { return !shard->runs.empty(); });
}

/// A server that drained itself in order to stop is expected back.
bool is_given_up(const Term& term, const ServerEntry& server) {
  return server.record.declared_dead || server.record.drain.allow_same_zone || term.stays_drained(server);
}

}  // namespace

bool binds_zones(const Term& term, const ServerEntry& server) {
  return !term.settings.allow_one_zone && awaits_repair(server) && !is_consented_for(server);
}

bool must_avoid_zone(const Term& term, const Lineage& lineage, std::string_view zone) {
  return std::ranges::any_of(std::array{lineage.former, lineage.survivor}, [&](ShardId id) {
    const ShardEntry& shard = term.table.shard(id);
    return shard.evicted() && shard.server->zone() != zone && binds_zones(term, *shard.server);
  });
}

bool may_crowd_for_repairs(const Term& term) {
  return std::ranges::any_of(term.table.servers(), [&](const auto& listed) {
    return awaits_repair(listed.second) && !binds_zones(term, listed.second);
  });
}

bool must_part_new_pages(const Term& term) {
  absl::btree_set<std::string_view> zones;
  for (const auto& [id, server] : term.table.servers()) {
    if (!is_given_up(term, server)) zones.insert(server.zone());
  }
  return zones.size() > 1 && !term.settings.allow_one_zone;
}

std::optional<std::string> find_missing_zone(const Term& term, std::span<const ServerEntry* const> takers) {
  const auto is_elsewhere = [&](const ServerEntry* one) { return one->zone() != takers.front()->zone(); };
  if (takers.empty() || std::ranges::any_of(takers, is_elsewhere) || !must_part_new_pages(term))
    return std::nullopt;
  const auto& servers = term.table.servers();
  const auto absent = std::ranges::find_if(servers, [&](const auto& listed) {
    return is_elsewhere(&listed.second) && !is_given_up(term, listed.second);
  });
  return fmt::format(
      "a page's copies belong in two zones, and only {} is in service. Bring back {} in {}, declare each "
      "server outside {} dead, or set allow_one_zone",
      takers.front()->zone(), absent->second.name(), absent->second.zone(), takers.front()->zone());
}

std::optional<Shortfall> find_shortfall_for_new_pages(const Term& term,
                                                      std::span<const ServerEntry* const> takers,
                                                      uint64_t pages) {
  auto shortfall = find_shortfall(term.table, takers, pages);
  if (shortfall || term.settings.allow_one_zone) return shortfall;
  shortfall = find_shortfall_of_zones(takers, term.table.pages() + pages);
  if (shortfall) shortfall->explanation += ". The setting allow_one_zone lifts that";
  return shortfall;
}

std::optional<uint64_t> room_for_new_pages(const Term& term, std::span<const ServerEntry* const> takers) {
  const auto most_up_to = [](uint64_t limit, const auto& is_short) {
    if (!is_short(limit)) return limit;
    uint64_t room = 0;
    while (limit - room > 1) {
      const uint64_t middle = std::midpoint(room, limit);
      (is_short(middle) ? limit : room) = middle;
    }
    return room;
  };
  if (find_missing_zone(term, takers)) return 0;
  uint64_t too_many = 1;
  for (const ServerEntry* server : takers) too_many += server->capacity;
  // Many zones are slow to weigh, and seldom lower what the servers allow.
  uint64_t room =
      most_up_to(too_many, [&](uint64_t pages) { return find_shortfall(term.table, takers, pages); });
  room = most_up_to(room, [&](uint64_t pages) { return find_shortfall_for_new_pages(term, takers, pages); });
  return room < too_many ? std::optional(room) : std::nullopt;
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
  if (zones.size() < 2 || term.settings.allow_one_zone) return 0;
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
