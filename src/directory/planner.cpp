#include "directory/planner.h"

namespace pagepool::directory {

void Planner::run() {
  repairer.run();
  if (!term_.watch.has_gathered()) return;
  folder_.run();
  loads.run();
  if (!stopping_) {
    drainer.run();
    balancer.run(drainer.is_busy());
  }
  share_out_rates();
}

bool Planner::move_by_hand(PageKey key, const ServerEntry& to) {
  auto replica = mover.replica_at(key, true);
  if (stopping_ || !replica || !mover.can_send(*replica, term_.settings.moves_per_node + 1)) return false;
  replica->range = only(key);
  Need need = replica->need();
  need.keep_zones_apart = false;  // The command has checked that, or was told not to.
  const auto offer = chooser.offer(to, need);
  if (!offer || !chooser.accepts(*offer->node, 1)) return false;
  balancer.pin(key);
  mover.start(*replica, *offer->node);
  return true;
}

void Planner::share_out_rates() {
  const Table& table = term_.table;
  // A move belongs to the drain of the server that it leaves, or else to the rebalancer, which has no id.
  absl::btree_map<ServerId, std::vector<NodeId>> senders;
  const auto rate_of = [&](ServerId job) {
    return job == ServerId{} ? table.rebalance().bytes_per_second
                             : table.servers().at(job).record.drain.bytes_per_second;
  };
  table.moves().for_each(kEverything, [&](Range /*range*/, const Move& move) {
    const ServerEntry& from = *table.node(move.from).server;
    const ServerId job = from.is_draining() ? from.record.id : ServerId{};
    if (rate_of(job) > 0) senders[job].push_back(move.sender);
  });
  absl::btree_map<NodeId, uint64_t> limits;
  for (const auto& [job, nodes] : senders) {
    const uint64_t share = std::max<uint64_t>(rate_of(job) / kPageSize / nodes.size(), 1);
    for (const NodeId node : nodes) {
      uint64_t& limit = limits.try_emplace(node, share).first->second;
      limit = std::min(limit, share);
    }
  }
  term_.views.set_limits(std::move(limits));
}

}  // namespace pagepool::directory
