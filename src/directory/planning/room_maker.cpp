#include "directory/planning/room_maker.h"

namespace pagepool::directory {
namespace {

uint64_t pages_arriving_at(const ServerEntry& server) {
  uint64_t pages = 0;
  for (const NodeEntry* node : server.members) {
    node->moves.for_each(kEverything, [&](Range range, const Move& move) {
      pages += move.to == node->id() ? range.size() : 0;
    });
  }
  return pages;
}

}  // namespace

void RoomMaker::run() {
  if (!trigger_.fires(term_.now(), term_.watch.tick(), mover_.endings())) return;
  busy_ = false;
  for (const auto& [id, server] : term_.table.servers()) {
    make_room(server, server.usage.unpaired, {.urgent = true});
    const DrainOrder& drain = server.record.drain;
    if (!drain.active || drain.paused || server.usage.leaving > 0) continue;
    for (const auto& [mate, pages] : absl::btree_map<ServerId, uint64_t>(server.whole_pairs))
      make_room(term_.table.servers().at(mate), pages, {.keep_zones_apart = !drain.allow_same_zone});
  }
}

void RoomMaker::make_room(const ServerEntry& keeper, uint64_t pages, Need terms) {
  if (pages == 0 || keeper.members.empty()) return;
  terms.pages = 1;
  const uint64_t arriving = pages_arriving_at(keeper);
  const bool has_place =
      chooser_.choose({.pages = 1, .beside = keeper.members.front(), .urgent = terms.urgent}) != nullptr;
  if (arriving < pages && !has_place && chooser_.offer(keeper, terms))
    bring_to(keeper, pages - arriving, terms);
  busy_ = busy_ || pages_arriving_at(keeper) > 0;
}

void RoomMaker::bring_to(const ServerEntry& keeper, uint64_t pages, const Need& terms) {
  for (Replica replica : candidates_for(keeper)) {
    if (pages == 0) return;
    if (!terms.urgent && replica.holder->server->is_draining()) continue;
    // It does not wait for the sender's repairs, as other moves do, because unpaired pages take no writes.
    if (moves_sent_by(replica.sender()) >= Mover::kMostMoves) continue;
    Need need = replica.need();
    need.pages = 1;
    need.urgent = terms.urgent;
    need.keep_zones_apart = need.keep_zones_apart && terms.keep_zones_apart;
    const auto offer = chooser_.offer(keeper, need);
    if (!offer) continue;
    const uint64_t room = keeper.record.profile.overcommit ? pages : unreserved_pages(*offer->node);
    replica.range.end = replica.range.first + std::min({replica.range.size(), pages, room});
    term_.outbox.note("backup_moved_aside");
    pages -= mover_.start(replica, *offer->node);
  }
}

std::vector<Replica> RoomMaker::candidates_for(const ServerEntry& keeper) {
  const auto& ready = chooser_.ready_servers();
  if (std::ranges::find(ready, &keeper) == ready.end()) return {};
  std::vector<Replica> candidates;
  for (const ServerEntry* server : ready) {
    if (server == &keeper) continue;
    for (const NodeEntry* node : server->members) {
      for (const Replica& replica : mover_.replicas_on(*node, false)) {
        if (replica.mate->server != &keeper && term_.watch.is_ready(replica.mate->id()))
          candidates.push_back(replica);
      }
    }
  }
  // The moved page will be on the keeper and its primary's server, and the repaired one on the keeper and the
  // server that the backup leaves. Each of those that is in the keeper's zone puts a page in one zone.
  std::ranges::stable_sort(candidates, {}, [&](const Replica& replica) {
    const auto is_near = [&](const NodeEntry* node) { return node->server->zone() == keeper.zone(); };
    return std::pair((is_near(replica.holder) ? 1 : 0) + (is_near(replica.mate) ? 1 : 0),
                     -static_cast<int64_t>(replica.range.size()));
  });
  return candidates;
}

}  // namespace pagepool::directory
