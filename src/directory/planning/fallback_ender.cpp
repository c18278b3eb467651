#include "directory/planning/fallback_ender.h"

namespace pagepool::directory {
namespace {

constexpr size_t kFallbacksPerTurn = 1024;

}  // namespace

void FallbackEnder::on_request(const DropFallback& request) {
  if (request.range.empty() || term_.table.runs().find(request.range.first) == nullptr) return;
  const Range within = request.range.clipped_to(term_.table.extent_of(request.range.first));
  for (const auto& [range, run] : term_.table.runs().entries(within)) {
    if (run.fallback.empty() || run.condition != Condition::kServed) continue;
    term_.outbox.note("fallback_dropped_for_a_write");
    drop(range, run);
  }
}

void FallbackEnder::run() {
  if (!trigger_.fires(term_.now(), term_.settings.heartbeat)) return;
  const auto& shards = term_.table.shards();
  absl::erase_if(standstills_, [&](const auto& listed) { return !shards.contains(listed.first); });
  runs_left_ = kFallbacksPerTurn;
  auto next = shards.lower_bound(next_shard_);
  for (; next != shards.end() && runs_left_ > 0; ++next) {
    if (next->second.fallback_pages > 0) look_at(next->second, standstills_[next->first]);
  }
  next_shard_ = next != shards.end() ? next->first : kNoShard;
}

void FallbackEnder::look_at(const ShardEntry& shard, Standstill& standstill) {
  const ServerEntry& server = *shard.server;
  const bool is_in_the_way =
      is_overdue(shard, standstill) || shard.record.dead || server.is_draining() || server.is_to_restart();
  if (!is_in_the_way && server.members.empty()) return;
  for (; runs_left_ > 0; --runs_left_) {
    const auto* next = shard.runs.first_from(standstill.cursor);
    if (next == nullptr) {
      standstill.cursor = 0;
      break;
    }
    const auto [range, run] = *term_.table.runs().find(std::max(standstill.cursor, next->range.first));
    standstill.cursor = range.end;
    // The table may list a primary whose zone was lost a moment ago.
    const bool can_do_without =
        !run.awaits_sources() && (run.primary == kNoShard || term_.watch.is_in_touch(run.primary));
    if (run.is_only_fallback(shard.id()) && can_do_without && (is_in_the_way || has_vacancy(run)))
      drop(range, run);
  }
  standstill.pages = shard.fallback_pages;
}

bool FallbackEnder::is_overdue(const ShardEntry& shard, Standstill& standstill) const {
  if (shard.server->members.empty() || standstill.pages != shard.fallback_pages)
    standstill.since = term_.now();
  return term_.now() - standstill.since > 2 * term_.settings.rebalance_delay + term_.watch.long_silence();
}

void FallbackEnder::drop(Range range, const Placement& run) {
  term_.put_run(range, transition::drop_fallback(run, term_.table.next_epoch()));
}

}  // namespace pagepool::directory
