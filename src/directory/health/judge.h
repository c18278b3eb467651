// Only this decides, unasked, that a server has failed. docs/reference/health.md has the rules and their
// reasons. A mistake here costs a repair, never a page.
#pragma once

#include "directory/health/evidence.h"

namespace pagepool::directory {

struct Action {
  enum class Kind : uint8_t {
    kEvictSilent,
    kEvictUnheard,  ///< Its partners hear it, and the directory does not.
    kEvictShard,    ///< `shard` alone, which holds nothing.
    kEvictCut,
    kEvictSick,
    kSeparate,  ///< Call off the copying between `server` and `other`, and keep them apart for a while.
    kDeclareSick,
    kTrust,
    kForgive,
    kDoubt,  ///< Blaming `other` did not help, and now the same symptom points to `server`.
  };

  Kind kind{};
  const ServerEntry* server = nullptr;
  const ServerEntry* other = nullptr;
  const ShardEntry* shard = nullptr;
  SickReason reason{};
};

/// What to do next, if anything. Once that is done and noted in the history, ask again.
[[nodiscard]] std::optional<Action> judge(const Reports& reports, const History& history);

/// In health rounds.
[[nodiscard]] uint64_t probation_of(const ServerEntry& server);

/// Calls `visit(range, run, from, to)` for each two servers that a move or a repair needs to be linked. `to`
/// is the one that is getting a copy.
template <typename Visit>
void for_each_copying(const Table& table, Visit&& visit) {
  const auto visit_run = [&](Range range, const Placement& run) {
    const auto visit_pair = [&](ShardId from, ShardId to) {
      if (from != kNoShard && to != kNoShard)
        visit(range, run, *table.shard(from).server, *table.shard(to).server);
    };
    visit_pair(run.primary, run.incoming);
    visit_pair(run.primary, run.target);
    visit_pair(run.backup, run.target);
    for (const ShardId source : run.sources) visit_pair(source, run.primary);
  };
  table.moves().for_each(kEverything,
                         [&](Range range, const Move& /*move*/) { table.runs().for_each(range, visit_run); });
  table.for_each_damaged(visit_run);
}

}  // namespace pagepool::directory
