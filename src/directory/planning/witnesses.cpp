#include "directory/planning/witnesses.h"

namespace pagepool::directory {

// A witness needs no room. But reads wait for it if it stalls, or is switched off while there is no
// directory.
std::vector<ShardId> Witnesses::candidates_for(ShardId survivor, ShardId former) {
  const ServerEntry& own = *term_.table.shard(survivor).server;
  std::vector<ShardId> staying;
  std::vector<ShardId> draining;
  // It is of use only if it outlives the survivor.
  for (const bool shares_zone : {false, true}) {
    for (const ServerEntry* server : chooser_.ready_servers()) {
      if (server == &own || (server->zone() == own.zone()) != shares_zone || server->members.empty() ||
          server->is_sick() ||
          term_.watch.cut_link(own.record.id, server->record.id) != Watch::CutLink::kNone)
        continue;
      const ShardId shard = server->members[raw(survivor) % server->members.size()]->id();
      if (!server->is_draining()) {
        staying.push_back(shard);
      } else if (term_.watch.contact(shard).stopping == Stopping::kNo) {
        draining.push_back(shard);
      }
    }
  }
  // That risk is taken only for a former replica that is likely to be there for a merge.
  const Member& away = term_.table.shard(former).record.member;
  return staying.empty() && (away.stalled || away.successor != kNoShard) ? draining : staying;
}

ShardId Witnesses::find(ShardId survivor, ShardId former) {
  const std::vector<ShardId> candidates = candidates_for(survivor, former);
  return candidates.empty() ? kNoShard : candidates.front();
}

bool Witnesses::is_drained_away(const Lineage& lineage) {
  return term_.table.shard(lineage.witness).server->is_draining() &&
         std::ranges::count(candidates_for(lineage.survivor, lineage.former), lineage.witness) == 0;
}

bool Witnesses::is_drained_away(const ShardEntry& witness) {
  bool is_due = false;
  term_.table.for_each_damaged([&](Range /*range*/, const Placement& run) {
    is_due =
        is_due || (run.has_one_copy() && run.lineage.witness == witness.id() && is_drained_away(run.lineage));
  });
  return is_due;
}

ShardId Witnesses::find_reached(ShardId survivor, ShardId former) {
  if (!auditions_.contains({survivor, former}))
    absl::erase_if(auditions_, [&](const auto& old) { return term_.now() - 1min > old.second.ends; });
  Audition& audition = auditions_[{survivor, former}];
  const bool is_running = term_.now() < audition.ends;
  if (is_running && !audition.is_reached) return kNoShard;
  const std::vector<ShardId> candidates = candidates_for(survivor, former);
  if (is_running && std::ranges::count(candidates, audition.candidate) > 0) return audition.candidate;
  if (candidates.empty()) {
    audition = {.ends = term_.now() + term_.settings.heartbeat};
    return kNoShard;
  }
  const size_t turn = audition.is_reached ? audition.turn - 1 : audition.turn;
  audition = {candidates[turn % candidates.size()], false, term_.now() + term_.settings.link_timeout,
              turn + 1};
  term_.views.flush();  // It must know the candidate.
  term_.outbox.send(term_.watch.contact(survivor).link, ProbeRequest{{audition.candidate}, 1});
  return kNoShard;
}

void Witnesses::on_echoed(ShardId prober, ShardId probed) {
  for (auto own = auditions_.lower_bound({prober, kNoShard});
       own != auditions_.end() && own->first.first == prober; ++own) {
    if (own->second.candidate == probed) own->second.is_reached = true;
  }
}

}  // namespace pagepool::directory
