#include "directory/table/invariants.h"

#include "base/check.h"

namespace pagepool {
namespace {

bool has_distinct_shards(const Placement& run) {
  const std::array shards{run.primary, run.backup, run.incoming, run.swaps() ? kNoShard : run.target};
  return std::ranges::all_of(
      shards, [&](ShardId shard) { return shard == kNoShard || std::ranges::count(shards, shard) == 1; });
}

/// Shards compare only epochs, so these may differ only where the epochs do.
bool has_same_roles(const Placement& one, const Placement& other) {
  return location_of(one) == location_of(other) && one.backup == other.backup &&
         one.incoming == other.incoming;
}

/// The roles and records that go with the run's phase.
bool fits_its_phase(const Placement& run) {
  const Lineage& lineage = run.lineage;
  const bool is_recovering = lineage.former != kNoShard && lineage.survivor != kNoShard &&
                             run.backup == kNoShard && run.target == kNoShard;
  const bool survivor_serves = is_recovering && run.primary == lineage.survivor && run.sources.empty() &&
                               lineage.survivor_successors.empty();
  const bool has_no_past = lineage == Lineage{} && run.sources.empty();
  switch (run.phase()) {
    case Phase::kWhole:
      return has_no_past && run.primary != kNoShard;
    case Phase::kMoving:
      return has_no_past && run.primary != kNoShard && (run.target == kNoShard || run.incoming == kNoShard);
    // A merge must find every shard that has acknowledged a write.
    case Phase::kFilling:
      return survivor_serves && lineage.is_partial_backup(run.incoming);
    // A merge must know how to stop the survivor's reads.
    case Phase::kAlone:
      return survivor_serves && lineage.was_alone();
    case Phase::kMerging:
      return is_recovering && (run.primary != kNoShard || run.incoming == kNoShard);
    case Phase::kLost:
      return run == Placement{.extent = run.extent, .epoch = run.epoch, .condition = run.condition};
  }
  return false;
}

/// One change may follow several evictions, and so skip phases on the way down. The way up skips none.
bool may_follow(Phase before, Phase after) {
  switch (after) {
    case Phase::kWhole:
      return before != Phase::kAlone && before != Phase::kLost;
    case Phase::kMoving:
      return before == Phase::kWhole;
    case Phase::kFilling:
    case Phase::kAlone:
      return before != Phase::kMerging && before != Phase::kLost;
    case Phase::kMerging:
      return before != Phase::kLost;
    case Phase::kLost:
      return true;
  }
  return false;
}

void check_phases(PageKey key, const Placement& before, const Placement& after) {
  POOL_CHECK(may_follow(before.phase(), after.phase()), "pages from {} go from phase {} to {}", key,
             static_cast<int>(before.phase()), static_cast<int>(after.phase()));
  if (before.has_two_copies() || after.has_two_copies() || after.phase() == Phase::kLost) return;
  POOL_CHECK(
      after.lineage.former == before.lineage.former && after.lineage.survivor == before.lineage.survivor,
      "pages from {} forget their last whole pair", key);
}

void check_follows(PageKey key, const Placement& before, const Placement& after) {
  POOL_CHECK(after.epoch > before.epoch || has_same_roles(before, after),
             "pages from {} go from epoch {} to {}", key, raw(before.epoch), raw(after.epoch));
  if (after.condition == Condition::kLost) return;

  const bool has_new_primary = after.primary != before.primary && after.primary != kNoShard;
  POOL_CHECK(
      has_new_primary ? after.primary_since > before.epoch : after.primary_since >= before.primary_since,
      "the primary of pages from {} would take writes from epoch {}", key, raw(after.primary_since));
  if (after.condition != Condition::kServed) return;
  for (const ShardId shard : {after.primary, after.backup}) {
    POOL_CHECK(shard == kNoShard || before.has_copy_on(shard),
               "shard {} counts as a whole copy of pages from {}, and was never sent them", raw(shard), key);
  }
}

}  // namespace

void check_run_change(const Table& table, Range range, const Placement& after) {
  POOL_CHECK(has_distinct_shards(after), "one shard has two roles for pages from {}", range.first);
  table.runs().for_each(range, [&](Range part, const Placement& before) {
    check_follows(part.first, before, after);
    check_phases(part.first, before, after);
    POOL_CHECK(
        before.phase() != Phase::kWhole || !after.has_two_copies() || table.usable_part_of(part) == part,
        "pages from {} are moved or folded while they are placed or swept", part.first);
  });
  POOL_CHECK(fits_its_phase(after), "pages from {} do not fit phase {}", range.first,
             static_cast<int>(after.phase()));
}

void check_shard_change(const Table& table, const ShardRecord& after) {
  const ShardId id = after.member.id;
  // Others have stopped waiting for an evicted shard, so its copies may be old.
  POOL_CHECK(after.member.evicted || table.member(id) != nullptr || id > table.totals().newest_shard,
             "evicted shard {} comes back", raw(id));
}

}  // namespace pagepool
