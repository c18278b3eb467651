#include "directory/planning/drain_conditions.h"

#include "directory/planning/chooser.h"

namespace pagepool::directory {
namespace {

uint64_t less(uint64_t total, uint64_t part) { return total - std::min(total, part); }

uint64_t pages_held_by(const Term& term, const ServerEntry& server) {
  uint64_t held = 0;
  for (const ShardEntry* shard : server.members) held += term.watch.contact(shard->id()).pages_held;
  return held;
}

}  // namespace

uint64_t written_pages(const Term& term) {
  uint64_t copies = term.watch.pages_held();
  for (const auto& [id, server] : term.table.servers()) copies = less(copies, server.usage.leaving);
  return std::min(copies / 2, term.table.pages());
}

std::optional<Shortfall> shortfall_without(const Term& term, std::span<const ServerEntry* const> leaving,
                                           bool allow_same_zone) {
  std::vector<const ServerEntry*> staying = servers_that_take_copies(term.table, nullptr);
  std::erase_if(staying, [&](const ServerEntry* server) { return std::ranges::count(leaving, server) > 0; });
  const auto of_reserved = find_shortfall(term.table, staying, 0);
  // An overcommitted server has room for any reservation, but only its memory for what is written.
  const auto of_written = find_shortfall_of_memory(staying, written_pages(term));
  const bool is_worse = !of_reserved || (of_reserved->only_of_reserve && forbids(of_written, true));
  if (of_reserved || of_written || allow_same_zone) return is_worse ? of_written : of_reserved;
  // Whether the copies themselves stay apart depends on where they are: see crowding_after_drains().
  const auto of_zones = find_shortfall_of_zones(staying, term.table.pages());
  return of_zones && of_zones->only_of_reserve ? of_zones : std::nullopt;
}

std::optional<Shortfall> shortfall_of_replacement(const Term& term, const ServerEntry& server,
                                                  const ServerEntry& replacement) {
  const auto pair = server.whole_pairs.find(replacement.record.id);
  uint64_t copies = less(server.usage.planned_copies(), pair != server.whole_pairs.end() ? pair->second : 0);
  uint64_t room = 0;
  const bool overcommit = replacement.record.profile.overcommit;
  if (overcommit) {
    const uint64_t bound_elsewhere = server.usage.copies - copies;
    copies = std::min(copies, less(pages_held_by(term, server), bound_elsewhere));
    room = less(replacement.capacity, pages_held_by(term, replacement));
  } else {
    for (const ShardEntry* shard : replacement.members) room += free_pages(*shard);
  }
  if (copies <= room) return std::nullopt;
  Shortfall shortfall = shortfall_of(copies - room, "on " + replacement.name());
  shortfall.only_of_reserve = overcommit;
  return shortfall;
}

}  // namespace pagepool::directory
