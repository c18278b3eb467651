#include "directory/balancing/relief.h"

namespace pagepool::directory {
namespace {

bool give_primary(Round& round, const Replica& primary) {
  const ShardEntry& mate = *primary.mate;
  if (!round.mover.can_send(primary) || !MovePlanner::can_receive(mate) || !round.chooser.accepts(mate, 0) ||
      round.throttling.limit_of(*mate.server))
    return false;
  round.mover.swap(primary);
  return true;
}

bool give_backup(Round& round, const Replica& backup) {
  const ShardEntry* to = round.mover.can_send(backup) ? round.choose(backup) : nullptr;
  if (to == nullptr || round.throttling.limit_of(*to->server) || !round.offer(*to->server, backup) ||
      !round.has_memory_for(backup, *to) || !round.can_start(backup, *to))
    return false;
  round.start(backup, *to);
  return true;
}

/// Starts one more move of each kind with each partner that can take it. False if none could.
bool shed(Round& round, const ShardEntry& shard, Limit limit) {
  const Usage& usage = shard.server->usage;
  // A swap's revocations cross the port too, and go to every client.
  const bool spares_port = limit.copies != UINT64_MAX;
  const auto is_unpinned = [&](Range range) { return !round.term.table.pins().contains(range.first); };
  bool found = false;
  for (const bool is_primary : {false, true}) {
    const auto has_too_many = [&] {
      // A drain has its own plan for them, and cancels other moves while it is blocked.
      if (!is_primary)
        return usage.planned_copies() > limit.copies && shard.usage.leaving == 0 &&
               !shard.server->is_emptying();
      return usage.planned_primaries() > limit.primaries && (!spares_port || usage.leaving_primaries == 0);
    };
    if (!has_too_many()) continue;
    for (const Replica& replica : round.mover.replicas_on(shard, is_primary, is_unpinned)) {
      if (has_too_many() && (is_primary ? give_primary(round, replica) : give_backup(round, replica)))
        found = true;
    }
  }
  return found;
}

}  // namespace

void relieve_throttled(Round& round) {
  for (const auto& [id, server] : round.term.table.servers()) {
    const std::optional<Limit> limit = round.throttling.limit_of(server);
    for (bool found = limit.has_value(); std::exchange(found, false);) {
      for (const ShardEntry* shard : server.members) found = shed(round, *shard, *limit) || found;
    }
  }
}

}  // namespace pagepool::directory
