#include "directory/planning/zones.h"

#include "directory/planning/capacity.h"

namespace pagepool::directory {
namespace {

/// More than any pool needs, and small enough to add up over every server.
constexpr uint64_t kUnlimited = uint64_t{1} << 48U;

/// Copies that are still arriving take no room here, because they are counted where they come from.
uint64_t room_on(const ServerEntry& server) {
  if (server.record.profile.overcommit) return kUnlimited;
  uint64_t room = server.capacity;
  for (const auto& [mate, pages] : server.whole_pairs) room -= std::min(room, pages);
  return room;
}

}  // namespace

uint64_t pages_in_zone_of(const Table& table, const ServerEntry& server) {
  uint64_t total = 0;
  for (const auto& [mate, pages] : server.whole_pairs) {
    if (table.servers().at(mate).zone() == server.zone()) total += pages;
  }
  return total;
}

EvenFullness::EvenFullness(std::span<const ServerEntry* const> servers, std::optional<uint64_t> new_pages) {
  struct Sum {
    double capacity = 0;
    double copies = 0;
  };
  std::map<std::string_view, Sum> zones;
  Sum all;
  for (const ServerEntry* server : servers) {
    for (Sum* sum : {&all, &zones[server->zone()]}) {
      sum->capacity += static_cast<double>(server->capacity);
      sum->copies += new_pages ? 0 : static_cast<double>(server->usage.planned_copies());
    }
  }
  if (zones.empty()) return;
  all.copies += 2 * static_cast<double>(new_pages.value_or(0));
  in_largest_ = elsewhere_ = all.copies / all.capacity;
  for (const auto& [name, zone] : zones) {
    if (zones.size() == 1 || 2 * zone.capacity <= all.capacity) continue;
    // It has more than half of the copies while the other zones have no room for theirs.
    const double copies = std::max(all.copies / 2, zone.copies);
    largest_zone_ = name;
    in_largest_ = copies / zone.capacity;
    elsewhere_ = (all.copies - copies) / (all.capacity - zone.capacity);
  }
}

Crowding crowding_after_drains(const Table& table, std::span<const ServerEntry* const> leaving) {
  struct Zone {
    uint64_t room = 0;
    uint64_t deserted = 0;  ///< Pages whose copy here stays while the other leaves.
  };
  std::map<std::string, Zone> zones;
  uint64_t room = 0;
  const auto leaves = [&](const ServerEntry& server) {
    return server.is_draining() || std::ranges::count(leaving, &server) > 0;
  };
  for (const ServerEntry* server : servers_that_take_copies(table, nullptr)) {
    if (leaves(*server)) continue;
    zones[server->zone()].room += room_on(*server);
    room += room_on(*server);
  }

  uint64_t leaving_in_pairs = 0;
  for (const auto& [id, server] : table.servers()) {
    if (!leaves(server)) continue;
    for (const auto& [mate_id, pages] : server.whole_pairs) {
      const ServerEntry& mate = table.servers().at(mate_id);
      if (mate.zone() == server.zone()) continue;
      (leaves(mate) ? leaving_in_pairs : zones[mate.zone()].deserted) += pages;
    }
  }

  Crowding worst;
  for (const auto& [name, zone] : zones) {
    // A page whose copies both leave needs a place outside this zone for at least one of them.
    const uint64_t needed = zone.deserted + leaving_in_pairs / 2;
    const uint64_t missing = needed - std::min(needed, room - zone.room);
    if (missing > worst.pages) worst = {name, missing};
  }
  return worst;
}

}  // namespace pagepool::directory
