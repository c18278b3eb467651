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

}  // namespace pagepool::sim
