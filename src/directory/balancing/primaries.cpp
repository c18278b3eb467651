#include "directory/balancing/primaries.h"

#include "directory/balancing/region_shares.h"

namespace pagepool::directory {
namespace {

/// A server that is primary of this share of its copies is given no more.
constexpr double kEnough = 0.45;

/// The pages by which its primaries are more than half of its copies.
double surplus(const Usage& usage) {
  return static_cast<double>(usage.planned_primaries()) - static_cast<double>(usage.planned_copies()) / 2;
}

bool wants_primaries(const Round& round, const ServerEntry& server) {
  // One that has its share of the load may have been replaced of hot pages, which must not come back.
  const bool is_busy = round.fair_load(server) > 0 && round.loads.rate(server) >= round.fair_load(server);
  return !is_busy && static_cast<double>(server.usage.planned_primaries()) <
                         kEnough * static_cast<double>(server.usage.planned_copies());
}

/// The primaries that `shard` backs up and would do better to have, from the server with the most to spare.
std::vector<Replica> worth_taking(const Round& round, const ShardEntry& shard,
                                  const std::function<bool(Range)>& is_wanted) {
  // A part of an extent would be sent back to the rest.
  const auto may_swap = [&](Range range) {
    return range == round.term.table.extent_of(range.first) && !round.is_held(range) && is_wanted(range);
  };
  std::vector<Replica> replicas;
  for (const Replica& backup : round.mover.replicas_on(shard, false, may_swap)) {
    // Each swap brings two servers closer, so swaps cannot go on for ever.
    const double apart = surplus(backup.mate->server->usage) - surplus(shard.server->usage);
    if (apart > static_cast<double>(backup.range.size()))
      replicas.push_back({backup.range, backup.mate, backup.holder, true});
  }
  std::ranges::stable_sort(replicas, std::greater{},
                           [](const Replica& replica) { return surplus(replica.holder->server->usage); });
  return replicas;
}

/// Those that are within its server's share of their regions, or any if there are none.
std::vector<Replica> worth_taking(const Round& round, const ShardEntry& shard) {
  RegionShares shares(round.term.table, *shard.server,
                      static_cast<double>(shard.server->usage.planned_copies()));
  auto due = worth_taking(round, shard, [&](Range range) { return shares.is_due(range, true); });
  return !due.empty() ? due : worth_taking(round, shard, [](Range /*range*/) { return true; });
}

/// Starts as many swaps as `shard` wants and can have at a time. False if there is none to make.
bool take_primaries(Round& round, const ShardEntry& shard) {
  bool found = false;
  while (wants_primaries(round, *shard.server) && surplus(shard.usage) < 0 &&
         round.chooser.accepts(shard, 0)) {
    const std::vector<Replica> replicas = worth_taking(round, shard);
    found = found || !replicas.empty();
    const auto next = std::ranges::find_if(
        replicas, [&](const Replica& replica) { return round.can_start(replica, shard); });
    if (next == replicas.end()) break;
    round.mover.swap(*next);
  }
  return found;
}

/// Starts one more swap with each partner that can take it. False if none could.
bool give_primaries(Round& round, const ShardEntry& shard) {
  bool found = false;
  for (const Replica& primary : round.mover.replicas_on(shard, true)) {
    const ShardEntry& mate = *primary.mate;
    if (!round.mover.can_send(primary) || !MovePlanner::can_receive(mate) ||
        !round.chooser.accepts(mate, 0) || round.throttling.is_throttled(*mate.server))
      continue;
    // In one slice, since each takes a beat.
    round.mover.swap(primary, primary.range.size());
    found = true;
  }
  return found;
}

}  // namespace

void relieve_throttled(Round& round) {
  for (const auto& [id, server] : round.term.table.servers()) {
    if (server.usage.primaries == 0 || !round.throttling.is_throttled(server)) continue;
    for (const ShardEntry* shard : server.members) {
      while (give_primaries(round, *shard)) {
      }
    }
  }
}

bool even_out_primaries(Round& round) {
  bool found = false;
  for (const ServerEntry* server : round.servers()) {
    for (const ShardEntry* shard : server->members) found = take_primaries(round, *shard) || found;
  }
  return found;
}

}  // namespace pagepool::directory
