#include "directory/planning/witnesses.h"

namespace pagepool::directory {

// It needs no room. But reads wait for it if it stalls, or is switched off while there is no directory.
bool Witnesses::is_fit(const ServerEntry& server, const ServerEntry& survivors) const {
  return &server != &survivors && server.takes_copies() &&
         term_.watch.cut_link(survivors.record.id, server.record.id) == Watch::CutLink::kNone;
}

std::vector<ShardId> Witnesses::candidates_for(ShardId survivor) {
  const ServerEntry& own = *term_.table.shard(survivor).server;
  std::vector<ShardId> candidates;
  // It is of use only if it outlives the survivor.
  for (const bool shares_zone : {false, true}) {
    for (const ServerEntry* server : chooser_.ready_servers()) {
      if ((server->zone() == own.zone()) == shares_zone && is_fit(*server, own))
        candidates.push_back(server->members[raw(survivor) % server->members.size()]->id());
    }
  }
  return candidates;
}

ShardId Witnesses::find(ShardId survivor) {
  const std::vector<ShardId> candidates = candidates_for(survivor);
  return candidates.empty() ? kNoShard : candidates.front();
}

ShardId Witnesses::find_reached(ShardId survivor) {
  const Table& table = term_.table;
  if (!auditions_.contains(survivor))
    absl::erase_if(auditions_, [&](const auto& old) { return table.member(old.first) == nullptr; });
  Audition& audition = auditions_[survivor];
  if (term_.now() < audition.ends) {
    const bool has_passed = audition.is_reached && term_.watch.is_ready(audition.candidate) &&
                            is_fit(*table.shard(audition.candidate).server, *table.shard(survivor).server);
    return has_passed ? audition.candidate : kNoShard;
  }
  const std::vector<ShardId> candidates = candidates_for(survivor);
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
  const auto audition = auditions_.find(prober);
  if (audition != auditions_.end() && audition->second.candidate == probed)
    audition->second.is_reached = true;
}

}  // namespace pagepool::directory
