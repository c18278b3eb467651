#include "checks/ownership.h"

#include <ranges>
#include <set>

namespace pagepool::sim {

Ownership::Ownership(Pool& pool, CommittedTable& table, const Arrivals& arrivals)
    : pool_(pool), table_(table), arrivals_(arrivals) {
  table.listen([this](Range range, const Placement& before, const Placement& after) {
    check_change(range, before, after);
  });
}

void Ownership::on_shard_sent(ShardProcess& shard, Socket& socket, const Frame& frame) {
  if_holds<Replicate>(frame,
                      [&](const Replicate& write) { check_owner(shard, write.record.key, write.epoch); });
  arrivals_.if_served(socket, frame, [&](const Arrivals::Arrival& arrival, const Answer& /*answer*/) {
    table_.for_each_followed(arrival.pages, [&](PageKey key) {
      const Placement* placement = shard.placement(key);
      POOL_CHECK(placement != nullptr, "P3: {} serves page {}, which it does not have", shard.name(),
                 describe_page(key));
      check_owner(shard, key, placement->epoch);
    });
  });
}

void Ownership::check_owner(const ShardProcess& shard, PageKey key, Epoch epoch) const {
  const CommittedTable::Past& past = table_.followed().at(key);
  if (epoch < past.front().placement.epoch || !past.front().placement.exists()) return;
  const bool owns = std::ranges::any_of(past, [&](const CommittedTable::Era& era) {
    const Placement& placement = era.placement;
    return placement.epoch == epoch && placement.primary == shard.id() &&
           placement.condition == Condition::kServed;
  });
  POOL_CHECK(owns, "P3: {} serves page {} at epoch {}, which no commit gave it", shard.name(),
             describe_page(key), raw(epoch));
}

void Ownership::check_change(Range range, const Placement& before, const Placement& after) {
  if (!after.exists()) return;
  const bool same_copies = location_of(before) == location_of(after) && before.incoming == after.incoming;
  POOL_CHECK(same_copies || after.epoch > before.epoch, "P3: {} changes from {} to {} without a higher epoch",
             describe(range), describe(before), describe(after));
  const ShardProcess* primary = pool_.shard(after.primary);
  for (const ShardId second : {after.backup, after.incoming}) {
    const ShardProcess* other = pool_.shard(second);
    POOL_CHECK(primary == nullptr || other == nullptr || &primary->server() != &other->server(),
               "P2: both copies of {} are on one server: {}", describe(range), describe(after));
  }
  if (after.condition == Condition::kLost && before.condition != Condition::kLost) {
    lost_pages_ += range.size();
    POOL_CHECK(pool_.admin().has_agreed_to_lose(lost_pages_), "P2: {} is lost, and no operator has agreed",
               describe(range));
    // Each of these has every write.
    for (const ShardId whole :
         {before.backup, before.has_two_copies() ? before.primary : before.lineage.survivor}) {
      const ShardProcess* shard = pool_.shard(whole);
      const auto state = shard != nullptr ? shard->server().latest().state : Server::State::kCrashed;
      POOL_CHECK(state == Server::State::kCrashed, "P2: {} is lost, though n{} has not crashed",
                 describe(range), raw(whole));
    }
    table_.for_each_followed(range, [&](PageKey key) { check_loss(key); });
  }
}

void Ownership::check_loss(PageKey key) const {
  std::set<ShardId> named;
  const CommittedTable::Past& past = table_.followed().at(key);
  for (auto era = past.rbegin(); era != past.rend(); ++era) {
    const Placement& placement = era->placement;
    named.insert({placement.primary, placement.backup, placement.incoming, placement.lineage.former,
                  placement.lineage.survivor});
    named.insert(placement.lineage.partial_backups.begin(), placement.lineage.partial_backups.end());
    if (placement.backup != kNoShard) break;
  }
  std::set<const Server*> crashed;
  for (const ShardId id : named) {
    const ShardProcess* shard = pool_.shard(id);
    if (shard != nullptr && shard->server().latest().state == Server::State::kCrashed)
      crashed.insert(&shard->server().latest());
  }
  POOL_CHECK(crashed.size() >= 2, "P2: page {} is lost after {} crashes since it had two whole copies",
             describe_page(key), crashed.size());
}

}  // namespace pagepool::sim
