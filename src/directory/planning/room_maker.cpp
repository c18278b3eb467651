#include "directory/planning/room_maker.h"

#include "directory/planning/exposure.h"

namespace pagepool::directory {
namespace {

uint64_t pages_arriving_at(const ServerEntry& server) {
  uint64_t pages = 0;
  for (const ShardEntry* shard : server.members) {
    shard->moves.for_each(kEverything, [&](Range range, const Move& move) {
      pages += move.to == shard->id() ? range.size() : 0;
    });
  }
  return pages;
}

/// Whether the repairs of `survivor` must leave every page in two zones.
bool repairs_keep_zones_apart(const Term& term, const ServerEntry& survivor) {
  return survivor.usage.unpaired > 0 && std::ranges::any_of(term.table.servers(), [&](const auto& listed) {
           return listed.second.zone() != survivor.zone() && binds_zones(term, listed.second);
         });
}

/// Whether `shard` has a part in a repair, has refused a copy lately, and still has no memory for one.
bool holds_up_repair(const Term& term, const ShardEntry& shard) {
  if (shard.repairing == 0 || !shard.server->record.profile.overcommit || shard.server->is_draining())
    return false;
  const Contact& contact = term.watch.contact(shard.id());
  return term.now() < contact.avoided_until && contact.pages_held >= shard.record.capacity_pages;
}

}  // namespace

void RoomMaker::run() {
  if (!trigger_.fires(term_.now(), term_.watch.tick(), mover_.endings())) return;
  busy_ = false;
  for (const auto& [id, server] : term_.table.servers()) {
    make_room(server, server.usage.unpaired,
              {.urgent = true, .keep_zones_apart = repairs_keep_zones_apart(term_, server)});
    for (const ShardEntry* shard : server.members) {
      if (holds_up_repair(term_, *shard)) make_room_on(*shard);
    }
    const DrainOrder& drain = server.record.drain;
    if (!drain.active || drain.paused || server.usage.leaving > 0) continue;
    for (const auto& [mate, pages] : absl::btree_map<ServerId, uint64_t>(server.whole_pairs))
      make_room(term_.table.servers().at(mate), pages, {.keep_zones_apart = !drain.allow_same_zone});
  }
}

void RoomMaker::make_room(const ServerEntry& survivor, uint64_t pages, Need limits) {
  if (pages == 0 || survivor.members.empty()) return;
  limits.pages = 1;
  // Room that is of no use to the survivor's pages is as good as any for those of other servers.
  const bool shuns_zone = limits.urgent && limits.keep_zones_apart;
  std::vector<const ServerEntry*> hosts{&survivor};
  if (shuns_zone) {
    std::ranges::copy_if(chooser_.takers(), std::back_inserter(hosts), [&](const ServerEntry* other) {
      return other != &survivor && other->zone() == survivor.zone();
    });
  }
  const auto arriving = [&] {
    uint64_t sum = 0;
    for (const ServerEntry* host : hosts) sum += pages_arriving_at(*host);
    return sum;
  };
  const bool has_place = chooser_.choose({.pages = 1,
                                          .beside = survivor.members.front(),
                                          .urgent = limits.urgent,
                                          .keep_zones_apart = shuns_zone}) != nullptr;
  for (const ServerEntry* host : hosts) {
    if (!has_place && arriving() < pages && chooser_.offer(*host, limits))
      bring_to(*host, pages - arriving(), limits);
  }
  busy_ = busy_ || arriving() > 0;
}

// One move at a time, because only the reports show how much memory it has freed and taken.
void RoomMaker::make_room_on(const ShardEntry& full) {
  if (full.usage.leaving > 0 || !term_.watch.is_ready(full.id())) return;
  for (const bool primary : {false, true}) {
    for (Replica replica : mover_.replicas_on(full, primary)) {
      if (!term_.watch.is_ready(replica.mate->id()) ||
          moves_sent_by(replica.sender()) >= MovePlanner::kMostMoves)
        continue;
      Need need = replica.need();
      need.pages = 1;
      need.repairs = true;
      const ShardEntry* to = chooser_.choose(need);
      if (to == nullptr) continue;
      const uint64_t room = to->server->record.profile.overcommit
                                ? to->record.capacity_pages - term_.watch.contact(to->id()).pages_held
                                : free_pages(*to);
      replica.range.end = replica.range.first + std::min({replica.range.size(), full.repairing, room});
      term_.outbox.note("full_shard_relieved");
      mover_.start(replica, *to);
      return;
    }
  }
}

void RoomMaker::bring_to(const ServerEntry& survivor, uint64_t pages, const Need& limits) {
  const bool may_crowd = !limits.keep_zones_apart && (!limits.urgent || may_crowd_for_repairs(term_));
  for (Replica replica : candidates_for(survivor)) {
    if (pages == 0) return;
    if (!limits.urgent && replica.holder->server->is_draining()) continue;
    if (limits.urgent && limits.keep_zones_apart && replica.holder->server->zone() == survivor.zone())
      continue;
    // It does not wait for the sender's repairs, as other moves do, because unpaired pages take no writes.
    if (moves_sent_by(replica.sender()) >= MovePlanner::kMostMoves) continue;
    Need need = replica.need();
    need.pages = 1;
    need.urgent = limits.urgent;
    need.keep_zones_apart = need.keep_zones_apart && !may_crowd;
    const auto offer = chooser_.offer(survivor, need);
    if (!offer) continue;
    const uint64_t room = survivor.record.profile.overcommit ? pages : unreserved_pages(*offer->shard);
    replica.range.end = replica.range.first + std::min({replica.range.size(), pages, room});
    term_.outbox.note("backup_moved_aside");
    pages -= mover_.start(replica, *offer->shard);
  }
}

std::vector<Replica> RoomMaker::candidates_for(const ServerEntry& survivor) {
  const auto& ready = chooser_.ready_servers();
  if (std::ranges::find(ready, &survivor) == ready.end()) return {};
  std::vector<Replica> candidates;
  for (const ServerEntry* server : ready) {
    if (server == &survivor) continue;
    for (const ShardEntry* shard : server->members) {
      for (const Replica& replica : mover_.replicas_on(*shard, false)) {
        if (replica.mate->server != &survivor && term_.watch.is_ready(replica.mate->id()))
          candidates.push_back(replica);
      }
    }
  }
  // The moved page will be on the survivor and its primary's server, and the repaired one on the survivor and
  // the server that the backup leaves. Each of those that is in the survivor's zone puts a page in one zone.
  std::ranges::stable_sort(candidates, {}, [&](const Replica& replica) {
    const auto is_near = [&](const ShardEntry* shard) { return shard->server->zone() == survivor.zone(); };
    return std::pair((is_near(replica.holder) ? 1 : 0) + (is_near(replica.mate) ? 1 : 0),
                     -static_cast<int64_t>(replica.range.size()));
  });
  return candidates;
}

}  // namespace pagepool::directory
