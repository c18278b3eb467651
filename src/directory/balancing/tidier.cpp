#include "directory/balancing/tidier.h"

#include "directory/balancing/hot_spots.h"

namespace pagepool::directory {
namespace {

const std::string& zone_of(const ServerEntry* server) { return server->record.profile.zone; }

}  // namespace

bool Tidier::run() {
  const Term& term = round_.term;
  if (!trigger_.fires(term.now(), found_ ? term.watch.tick() : term.settings.rebalance_delay)) return found_;
  found_ = false;
  part_zones();
  for (const auto& [key, since] : folder_.split_extents()) {
    if (term.now() - since >= term.settings.pin_time && term.table.runs().find(key) != nullptr) {
      gather(term.table.extent_of(key));
    }
  }
  return found_;
}

void Tidier::part_zones() {
  const auto& servers = round_.servers();
  if (std::ranges::adjacent_find(servers, std::not_equal_to{}, zone_of) == servers.end()) return;
  for (const ServerEntry* server : servers) {
    for (const NodeEntry* node : server->members) {
      for (const Replica& replica : round_.mover.replicas_on(*node, false)) {
        if (zone_of(replica.mate->server) != zone_of(server)) continue;
        const NodeEntry* to = round_.chooser.choose(replica.need());
        if (to != nullptr && zone_of(to->server) != zone_of(server)) attempt(replica, to);
      }
    }
  }
}

void Tidier::gather(Range extent) {
  const auto runs = round_.term.table.runs().slice(extent);
  // By the pages of each pair, since a hot page leaves its extent in two pieces.
  absl::btree_map<std::pair<NodeId, NodeId>, uint64_t> pages;
  for (const auto& [range, run] : runs) pages[{run.primary, run.backup}] += range.size();
  const Placement& home = std::ranges::max_element(runs, {}, [&](const auto& entry) {
                            return pages.at({entry.value.primary, entry.value.backup});
                          })->value;
  if (!transition::is_idle(home)) return;
  for (const auto& [range, run] : runs) {
    if (!transition::is_idle(run) || transition::can_fold(run, home) || round_.is_held(range)) continue;
    if (range.size() > 1 || !is_hot(round_, round_.term.table.node(run.primary), range.first))
      send_home(range, run, home);
  }
}

void Tidier::send_home(Range range, const Placement& run, const Placement& home) {
  const Table& table = round_.term.table;
  const auto are_apart = [&](NodeId one, NodeId other) {
    return table.node(one).server != table.node(other).server;
  };
  const bool primary = run.primary != home.primary && are_apart(home.primary, run.backup);
  const auto replica = round_.mover.replica_at(range.first, primary);
  if (!replica) return;
  if (primary) return attempt(*replica, &table.node(home.primary));
  // If the two replicas have changed places, the backup first steps aside.
  attempt(*replica, are_apart(home.backup, run.primary) ? &table.node(home.backup)
                                                        : round_.chooser.choose(replica->need()));
}

void Tidier::attempt(const Replica& replica, const NodeEntry* to) {
  if (to == nullptr || !round_.chooser.accepts(*to, replica.range.size())) return;
  if (to->server != replica.holder->server && !round_.offer(*to->server, replica)) return;
  found_ = true;
  if (round_.can_start(replica, *to)) round_.start(replica, *to);
}

}  // namespace pagepool::directory
