#include "directory/serving/machine_zones.h"

#include <fmt/core.h>

namespace pagepool::directory {

void MachineZones::on_join(ServerId server, const Join& join) {
  absl::erase_if(sites_, [&](const auto& site) { return !term_.table.servers().contains(site.first); });
  sites_[server] = {join.boot, join.zone_is_default};
  absl::erase_if(term_.guests_without_zones,
                 [&](ServerId id) { return id == server || !sites_.contains(id); });
  if (join.machine.may_be_virtual && join.zone_is_default) term_.guests_without_zones.insert(server);
  if (join.boot == 0) return;
  std::vector<ServerId> housemates;
  for (const auto& [id, site] : sites_) {
    if (site.boot == join.boot) housemates.push_back(id);
  }
  // A chosen zone comes first. A newcomer's comes last, since it may have brought it from another machine.
  std::ranges::stable_sort(
      housemates, {}, [&](ServerId id) { return sites_.at(id).zone_is_default ? 1 + int{id == server} : 0; });
  const std::string zone = name_for(housemates, join);
  for (const ServerId id : housemates) {
    ServerRecord record = term_.table.servers().at(id).record;
    if (!sites_.at(id).zone_is_default || record.profile.zone == zone) continue;
    record.profile.zone = zone;
    term_.record(record);
    term_.add_event("server_rezoned",
                    fmt::format("{} is in zone {}, which is its machine's", record.profile.server, zone));
  }
}

std::string MachineZones::name_for(std::span<const ServerId> housemates, const Join& join) const {
  for (const ServerId id : housemates) {
    const std::string& zone = term_.table.servers().at(id).zone();
    if (!is_of_another_machine(zone, join.boot)) return zone;
  }
  if (!is_of_another_machine(join.profile.zone, join.boot)) return join.profile.zone;
  return fmt::format("{:.40}-{:x}", join.profile.zone, join.boot);
}

// A server that is down may be of this machine before a reboot. If not, it gives way when it joins.
bool MachineZones::is_of_another_machine(std::string_view zone, uint64_t boot) const {
  bool is_taken = false;
  for (const auto& [id, site] : sites_) {
    const ServerEntry& server = term_.table.servers().at(id);
    if (server.zone() != zone) continue;
    if (!site.zone_is_default) return false;
    is_taken = is_taken || (site.boot != 0 && site.boot != boot && !server.members.empty());
  }
  return is_taken;
}

}  // namespace pagepool::directory
