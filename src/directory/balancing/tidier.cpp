#include "directory/balancing/tidier.h"

#include "directory/balancing/hot_spots.h"
#include "directory/planning/zones.h"

namespace pagepool::directory {

bool Tidier::look_after(Chore& chore, void (Tidier::*search)()) {
  const Term& term = round_.term;
  // A search that found nothing is worth repeating only now and then, or when the servers have changed.
  if (chore.trigger.fires(term.now(), term.settings.rebalance_delay, term.shard_changes()) || chore.found) {
    (this->*search)();
    chore.found = std::exchange(found_, false);
  }
  return chore.found;
}

void Tidier::part_all() {
  const auto& servers = round_.servers();
  const auto differ = [](const ServerEntry* one, const ServerEntry* other) {
    return one->zone() != other->zone();
  };
  if (std::ranges::adjacent_find(servers, differ) == servers.end()) return;
  for (const ServerEntry* server : servers) {
    if (pages_in_zone_of(round_.term.table, *server) == 0) continue;
    for (const ShardEntry* shard : server->members) {
      for (const Replica& replica : round_.mover.replicas_on(*shard, false)) {
        if (differ(replica.mate->server, server)) continue;
        const ShardEntry* to = round_.choose(replica);
        if (to != nullptr && differ(to->server, server)) attempt(replica, to);
      }
    }
  }
}

void Tidier::gather_all() {
  const Term& term = round_.term;
  for (const auto& [key, since] : folder_.split_extents()) {
    if (term.now() - since >= term.settings.pin_time && term.table.usable_run_at(key) != nullptr) {
      gather(term.table.extent_of(key));
    }
  }
}

void Tidier::gather(Range extent) {
  const Placement home = round_.home_of(extent);
  if (!transition::is_idle(home)) return;
  for (const auto& [range, run] : round_.term.table.runs().entries(extent)) {
    if (!transition::is_idle(run) || transition::can_fold(run, home) || round_.is_held(range)) continue;
    if (range.size() > 1 || !is_hot(round_, round_.term.table.shard(run.primary), range.first))
      send_home(range, run, home);
  }
}

void Tidier::send_home(Range range, const Placement& run, const Placement& home) {
  const Table& table = round_.term.table;
  const auto are_apart = [&](ShardId one, ShardId other) {
    return table.shard(one).server != table.shard(other).server;
  };
  const bool has_swapped = run.backup == home.primary;
  const bool primary = has_swapped || (run.primary != home.primary && are_apart(home.primary, run.backup));
  const auto replica = round_.mover.replica_at(range.first, primary);
  if (!replica) return;
  if (has_swapped) {
    if (!round_.chooser.accepts(*replica->mate, 0)) return;
    found_ = true;
    if (round_.can_start(*replica, *replica->mate)) round_.mover.swap(*replica);
    return;
  }
  if (primary) return attempt(*replica, &table.shard(home.primary));
  // If the backup's home is on the primary's server, it first steps aside.
  attempt(*replica,
          are_apart(home.backup, run.primary) ? &table.shard(home.backup) : round_.choose(*replica));
}

void Tidier::attempt(Replica replica, const ShardEntry* to) {
  if (to == nullptr || !round_.chooser.accepts(*to, replica.range.size())) return;
  if (to->server != replica.holder->server && !round_.offer(*to->server, replica)) return;
  replica.range.end = replica.range.first + round_.pages_that_fit(replica, *to);
  found_ = found_ || !replica.range.empty() || round_.awaits_count(*to);
  if (!replica.range.empty() && round_.can_start(replica, *to)) round_.start(replica, *to);
}

}  // namespace pagepool::directory
