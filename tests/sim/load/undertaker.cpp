#include "load/undertaker.h"

namespace pagepool::sim {

void give_up_lost_memory(Pool& pool, const CommittedTable& table) {
  const auto waits = [](const ShardProcess* shard) { return !shard->shard().stats().has_been_member; };
  const auto is_gone = [&](const ShardEntry* entry) {
    const ShardProcess* shard = pool.shard(entry->id());
    return !entry->record.dead && shard != nullptr &&
           shard->server().latest().state == Server::State::kCrashed;
  };
  for (const Server* server : pool.running_servers()) {
    const ServerEntry* listed = table.table().server_named(server->name());
    if (listed == nullptr || std::ranges::none_of(server->shards, waits) ||
        std::ranges::none_of(listed->evicted, is_gone))
      continue;
    if (pool.admin().ask({{"command", "status"}}).at("pages_unavailable") == 0) return;
    pool.world().count("sim_lost_memory_given_up");
    std::ignore = pool.admin().ask({{"command", "declare_dead"}, {"server", server->name()}});
  }
}

void vouch_for_last_copies(Pool& pool, const CommittedTable& table) {
  std::set<std::string> bereaved;
  table.table().for_each_damaged([&](Range /*range*/, const Placement& run) {
    if (!run.awaits_sources()) return;
    std::vector<const ShardEntry*> named;
    for (const auto& [id, shard] : table.table().shards()) {
      if (run.lineage.names(id)) named.push_back(&shard);
    }
    if (std::ranges::none_of(named, [](const ShardEntry* shard) { return shard->record.dead; })) return;
    for (const ShardEntry* shard : named) bereaved.insert(shard->server->name());
  });
  if (bereaved.empty()) return;
  const Json status = pool.admin().ask({{"command", "status"}});
  for (const Json& name : status.at("doubted_servers")) {
    if (!bereaved.contains(name)) continue;
    pool.world().count("sim_memory_declared_current");
    std::ignore = pool.admin().ask({{"command", "declare_current"}, {"server", name}});
  }
}

void give_up_second_zone(Pool& pool) {
  if (pool.admin().ask({{"command", "status"}}).at("zone_bound_servers").empty()) return;
  pool.world().count("sim_one_zone_allowed");
  Json values{{"allow_one_zone", 1U}};
  // Some plans start with a lease past the retirement, which the command refuses to leave standing.
  if (const Settings& first = pool.settings(); first.host_retirement < first.host_lease)
    values["host_retirement"] = static_cast<uint64_t>(2 * first.host_lease.count());
  const Json reply = pool.admin().ask({{"command", "settings"}, {"set", values}});
  POOL_CHECK(reply.at("ok") == true, "{}", reply.dump());
}

}  // namespace pagepool::sim
