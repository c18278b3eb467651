#include "directory/planning/capacity.h"

#include <fmt/core.h>

#include "directory/planning/chooser.h"

namespace pagepool::directory {
namespace {

constexpr uint64_t kUnlimited = UINT64_MAX;

/// No server may hold both copies of a page, so room beyond `pages` on one is of no use.
uint64_t missing_copies(const std::vector<uint64_t>& rooms, uint64_t pages) {
  uint64_t missing = 2 * pages;
  for (const uint64_t room : rooms) missing -= std::min({room, pages, missing});
  return missing;
}

/// `to_fit` copies are known to be missing already.
std::optional<Shortfall> weigh(std::vector<uint64_t> capacities, uint64_t pages, uint64_t to_fit) {
  to_fit = std::max(to_fit, missing_copies(capacities, pages));
  if (capacities.size() < 2) {
    return shortfall_of(
        to_fit, fmt::format("on other servers, since two copies need two servers and {} would be in service",
                            capacities.size()));
  }
  if (capacities.size() >= 3) {
    capacities.erase(std::ranges::max_element(capacities));
    if (const uint64_t to_repair = missing_copies(capacities, pages); to_repair > 0 && to_repair >= to_fit) {
      Shortfall found = shortfall_of(
          to_repair, "to hold two copies and keep room to repair the loss of the largest server");
      found.only_of_reserve = to_fit == 0;
      return found;
    }
  }
  if (to_fit > 0) return shortfall_of(to_fit, "to hold two copies on different servers");
  return std::nullopt;
}

/// With all of its shards.
uint64_t whole_capacity(const ServerEntry& server) {
  const ShardProfile& profile = server.record.profile;
  if (profile.overcommit) return kUnlimited;
  return server.is_complete() ? server.capacity : profile.shards * profile.capacity_pages;
}

}  // namespace

Shortfall shortfall_of(uint64_t copies, std::string_view purpose) {
  constexpr uint64_t kMebibyte = 1U << 20U;
  const uint64_t bytes = copies * kPageSize;
  return {bytes, fmt::format("{} MiB more would be needed {}", (bytes + kMebibyte - 1) / kMebibyte, purpose)};
}

std::vector<const ServerEntry*> servers_that_take_copies(const Table& table, const ServerEntry* except) {
  std::vector<const ServerEntry*> servers;
  for (const auto& [id, server] : table.servers()) {
    if (&server != except && server.takes_copies()) servers.push_back(&server);
  }
  return servers;
}

std::optional<Shortfall> find_shortfall(const Table& table, std::span<const ServerEntry* const> servers,
                                        uint64_t new_pages) {
  const uint64_t pages = table.pages() + new_pages;
  if (pages == 0) return std::nullopt;
  std::vector<uint64_t> capacities;
  std::vector<uint64_t> rooms;
  for (const ServerEntry* server : servers) {
    uint64_t room = 0;
    for (const ShardEntry* shard : server->members) room += free_pages(*shard);
    const bool overcommit = server->record.profile.overcommit;
    capacities.push_back(overcommit ? kUnlimited : server->capacity);
    rooms.push_back(overcommit ? kUnlimited : room);
  }
  return weigh(std::move(capacities), pages, missing_copies(rooms, new_pages));
}

std::optional<Shortfall> find_shortfall_of_memory(std::span<const ServerEntry* const> servers,
                                                  uint64_t written_pages) {
  if (written_pages == 0) return std::nullopt;
  std::vector<uint64_t> capacities;
  for (const ServerEntry* server : servers) capacities.push_back(server->capacity);
  return weigh(std::move(capacities), written_pages, 0);
}

std::optional<Shortfall> find_shortfall_of_zones(std::span<const ServerEntry* const> servers, uint64_t pages,
                                                 bool are_written) {
  struct Zone {
    uint64_t room = 0;
    uint64_t largest = 0;
  };
  std::map<std::string_view, Zone> zones;
  for (const ServerEntry* server : servers) {
    const uint64_t room = std::min(are_written ? server->capacity : whole_capacity(*server), pages);
    Zone& zone = zones[server->zone()];
    zone = {zone.room + room, std::max(zone.largest, room)};
  }
  if (zones.size() < 2) return std::nullopt;
  uint64_t copies = 0;
  uint64_t at_stake = 0;
  for (const auto& [name, zone] : zones) {
    const uint64_t useful = std::min(zone.room, pages);
    copies += useful;
    // No reserve could stand in for the only server of one of two zones.
    if (zone.room > zone.largest || zones.size() > 2)
      at_stake = std::max(at_stake, useful - std::min(zone.room - zone.largest, pages));
  }
  if (copies - at_stake >= 2 * pages) return std::nullopt;
  Shortfall found = shortfall_of(2 * pages - (copies - at_stake),
                                 "to keep each page's copies in two zones, even after the loss of a server");
  found.only_of_reserve = copies >= 2 * pages;
  return found;
}

ServersByZone small_zones(std::span<const ServerEntry* const> servers, uint64_t pages) {
  if (!find_shortfall_of_zones(servers, pages)) return {};
  ServersByZone zones;
  for (const ServerEntry* server : servers) zones[server->zone()].push_back(server);
  const auto needs_no_other = [&](const auto& zone) {
    std::vector<uint64_t> capacities;
    for (const ServerEntry* server : zone.second) capacities.push_back(whole_capacity(*server));
    return !weigh(std::move(capacities), pages, 0);
  };
  return std::erase_if(zones, needs_no_other) > 0 ? zones : ServersByZone{};
}

uint64_t room_before_reserve(std::span<const ServerEntry* const> zone) {
  if (zone.size() < 2) return kUnlimited;
  const auto* largest =
      std::ranges::max(zone, {}, [](const ServerEntry* one) { return whole_capacity(*one); });
  uint64_t room = 0;
  uint64_t copies = 0;
  for (const ServerEntry* server : zone) {
    copies += server->usage.planned_copies();
    if (server == largest) continue;
    if (whole_capacity(*server) == kUnlimited) return kUnlimited;
    room += whole_capacity(*server);
  }
  return room - std::min(room, copies);
}

bool fits_once_servers_return(const Table& table, size_t in_touch, uint64_t new_pages) {
  std::vector<const ServerEntry*> servers;
  std::vector<uint64_t> capacities;
  for (const auto& [id, server] : table.servers()) {
    if (server.is_draining() || (server.members.empty() && server.record.declared_dead)) continue;
    servers.push_back(&server);
    capacities.push_back(whole_capacity(server));
  }
  const uint64_t pages = table.pages() + new_pages;
  // Until a repair or a move ends, its run may take the room of three copies or more.
  const bool is_passing = servers.size() > in_touch || table.damaged_pages() > 0 || !table.moves().empty();
  return is_passing && !weigh(capacities, pages, 0) && !find_shortfall_of_zones(servers, pages);
}

bool holds_only_copy(const Table& table, const ServerEntry& server) {
  const auto is_here = [&](ShardId shard) { return table.shard(shard).server == &server; };
  bool holds = false;
  table.for_each_damaged([&](Range /*range*/, const Placement& run) {
    holds = holds || (run.condition == Condition::kServed ? is_here(run.primary)
                                                          : std::ranges::any_of(run.sources, is_here));
  });
  return holds;
}

}  // namespace pagepool::directory
