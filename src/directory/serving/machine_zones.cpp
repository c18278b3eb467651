#include "directory/serving/machine_zones.h"

#include <fmt/core.h>

namespace pagepool::directory {

void MachineZones::on_join(ServerId server, const Join& join) {
  sites_[server] = {join.boot, join.zone_is_default};
  if (join.boot == 0) return;
  std::vector<ServerId> housemates;
  for (const auto& [id, site] : sites_) {
    if (site.boot == join.boot && term_.table.servers().contains(id)) housemates.push_back(id);
  }
  // A chosen zone, or else that of the earliest server, so that the order of Joins makes no difference.
  const ServerEntry& host = term_.table.servers().at(
      std::ranges::min(housemates, {}, [&](ServerId id) { return sites_.at(id).zone_is_default; }));
  for (const ServerId id : housemates) {
    ServerRecord record = term_.table.servers().at(id).record;
    if (!sites_.at(id).zone_is_default || record.profile.zone == host.zone()) continue;
    record.profile.zone = host.zone();
    term_.record(record);
    term_.add_event("server_rezoned", fmt::format("{} is in zone {}, because it shares a machine with {}",
                                                  record.profile.server, host.zone(), host.name()));
  }
}

}  // namespace pagepool::directory
