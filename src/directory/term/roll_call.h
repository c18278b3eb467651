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

}  // namespace pagepool::directory
