#include "checks/needless_evictions.h"

namespace pagepool::sim {

void require_cause_of_eviction(Pool& pool, const ShardEntry& evicted) {
  const ServerEntry& listed = *evicted.server;
  if (listed.is_stopped() || listed.record.absence.step == AbsenceStep::kAway) return;
  pool.world().count("sim_eviction_judged");
  for (const Server* server : pool.running_servers()) {
    const bool is_evicted = std::ranges::any_of(
        server->shards, [&](const ShardProcess* shard) { return shard->id() == evicted.id(); });
    const bool was_hurt = server->computer->paused_until != Time{} ||
                          std::ranges::any_of(server->shards, &ShardProcess::has_run_short);
    POOL_CHECK(!is_evicted || was_hurt, "{} was evicted with no fault", server->name());
  }
}

}  // namespace pagepool::sim
