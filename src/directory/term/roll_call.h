#pragma once

#include "directory/term/term.h"

namespace pagepool::directory {

/// A member that has followed the index which this returns has answered since now: none can know of it
/// before. An index also keeps its meaning under the next leader.
[[nodiscard]] inline uint64_t begin_roll_call(Term& term) {
  term.record(term.table.rebalance());  // Changes nothing but the index.
  for (const auto& [id, shard] : term.table.shards()) term.views.answer(id);
  return term.table.totals().index;
}

/// The table may list a shard that died a moment ago. Here, one that has not answered the roll call is away.
[[nodiscard]] inline transition::Fates fates_shown(const Term& term, uint64_t roll_call) {
  return [&term, roll_call, listed = term.fates()](ShardId id) {
    const transition::Fate fate = listed(id);
    if (fate == transition::Fate::kDead) return fate;
    const ShardId holder =
        fate == transition::Fate::kMember ? id : term.table.shard(id).record.member.successor;
    const bool has_answered =
        term.watch.is_in_touch(holder) && term.watch.contact(holder).followed >= roll_call;
    return has_answered ? fate : transition::Fate::kAway;
  };
}

}  // namespace pagepool::directory
