#include "directory/planner.h"

#include <cmath>

namespace pagepool::directory {
namespace {

/// In multiples of Settings::grace(). Nothing new is planned meanwhile, and a limited move can take hours.
constexpr int kLongestStop = 4;

}  // namespace

void Planner::begin_stop() {
  if (!std::exchange(stopping_, true)) moves_end_by_ = term_.now() + kLongestStop * term_.settings.grace();
}

// Nothing is sent after the last commit, and a source keeps its pages frozen until it hears of their move.
bool Planner::has_stopped() {
  if (!stopping_ || !term_.table.moves().empty()) return false;
  if (stops_by_ == kNever) {
    moves_ended_at_ = term_.table.totals().index;
    stops_by_ = term_.now() + term_.settings.grace();
  }
  return term_.now() >= stops_by_ || term_.watch.have_followed_runs(term_.table, moves_ended_at_);
}

void Planner::run(LastReaders& readers, bool is_vouched) {
  mover.run();
  returns.run();
  // Before the repairs, so that a server leaves in the commit that gives its runs their new backups.
  if (!stopping_ && repairer.has_followed_evictions()) restarter.run(drainer.is_busy());
  repairer.run(mover.endings());
  if (!repairer.has_followed_evictions()) return;
  solo_ender_.run(readers);
  folder_.run();
  loads.run();
  if (!stopping_) {
    room_maker.run();
    drainer.run();
    // A new server that had been given pages would vouch to the next leader.
    balancer.run(!is_vouched || room_maker.is_busy() || drainer.is_busy() || restarter.is_busy());
  } else if (term_.now() >= moves_end_by_) {
    mover.cancel_if([](Range /*range*/, const Move& /*move*/) { return true; });
  }
  share_out_rates();
}

bool Planner::move_by_hand(PageKey key, const ServerEntry& to) {
  auto replica = mover.replica_at(key, true);
  if (stopping_ || !replica || !mover.can_send(*replica, MovePlanner::kMostMoves + 1)) return false;
  replica->range = only(key);
  Need need = replica->need();
  need.keep_zones_apart = false;  // The command has checked that, or was told not to.
  const auto offer = chooser.offer(to, need);
  if (!offer || !chooser.accepts(*offer->shard, 1)) return false;
  balancer.pin(key);
  mover.start(*replica, *offer->shard);
  return true;
}

void Planner::share_out_rates() {
  const Table& table = term_.table;
  // A move belongs to the drain of the server that it leaves, or else to the rebalancer, which has no id.
  absl::btree_map<ServerId, absl::btree_map<ShardId, absl::btree_set<ShardId>>> leaving_by_sender;
  absl::btree_map<ServerId, absl::btree_set<ShardId>> copying;  // A swap sends no page.
  absl::btree_set<ShardId> making_room;
  table.moves().for_each(kEverything, [&](Range /*range*/, const Move& move) {
    const ServerEntry& from = *table.shard(move.from).server;
    const ServerId job = from.is_emptying() ? from.record.id : ServerId{};
    leaving_by_sender[job][move.sender].insert(move.from);
    if (!move.swaps) copying[job].insert(move.sender);
    if (table.shard(move.to).server->usage.unpaired > 0) making_room.insert(move.sender);
  });
  absl::btree_map<ShardId, CopyOrders> orders;
  for (const auto& [job, senders] : leaving_by_sender) {
    const bool drains = job != ServerId{};
    const ServerEntry* drained = drains ? &table.servers().at(job) : nullptr;
    const uint64_t rate = drains ? drainer.rate_of(*drained) : table.rebalance().bytes_per_second;
    const auto weight_of = [&](ShardId sender) {
      return static_cast<double>(drains ? drainer.weight_of(*drained, sender) : 1);
    };
    double total = 0;
    for (const ShardId shard : copying[job]) total += weight_of(shard);
    for (const auto& [shard, leaving] : senders) {
      const double part = weight_of(shard) / std::max(total, weight_of(shard));
      const double pages = part * static_cast<double>(rate) / kPageSize;
      const uint64_t share = rate > 0 ? std::max<uint64_t>(std::llround(pages), 1) : 0;
      CopyOrders& own = orders[shard];
      own.drains = own.drains || drains;
      const ServerEntry& server = *table.shard(shard).server;
      own.revokes_ahead = server.is_emptying() && server.record.drain.batch == 0;
      own.paces.push_back({raw(job), {leaving.begin(), leaving.end()}, share});
      if (drains && drained->record.drain.bytes_per_second > 0)
        own.rated.insert(own.rated.end(), leaving.begin(), leaving.end());
    }
  }
  // The slowest job needs no Pace of its own. Its rate holds for all on a shard that knows of no paces.
  for (auto& [shard, own] : orders) {
    const auto slowest = std::ranges::min_element(own.paces, {}, [](const Pace& pace) {
      return pace.pages_per_second > 0 ? pace.pages_per_second : UINT64_MAX;
    });
    own.pages_per_second = slowest->pages_per_second;
    term_.watch.set_job(shard, ServerId{slowest->job});
    own.paces.erase(slowest);
  }
  // A repair waits for these, so they give way to nothing that an operator has asked for.
  for (const ShardId shard : making_room) orders[shard] = {.drains = true};
  term_.views.set_orders(std::move(orders));
}

}  // namespace pagepool::directory
