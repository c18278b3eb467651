// Keeps the table's indexes and counters in step with its runs.
#include "base/tally.h"
#include "directory/table/table.h"

namespace pagepool {
namespace {

template <typename Value>
void mark(bool in, RangeMap<Value>& map, Range range, const Value& value = {}) {
  if (in) {
    map.assign(range, value);
  } else {
    map.erase(range);
  }
}

/// It reads only what never changes in a record, so a run leaves the indexes as it entered them.
bool has_memory_of(const ShardRecord& later, const ShardRecord& earlier) {
  const bool is_inherited = later.heir_from != kNoShard && earlier.member.id >= later.heir_from;
  return earlier.server == later.server && earlier.shard_index == later.shard_index &&
         (earlier.process == later.process || is_inherited);
}

}  // namespace

std::optional<Move> move_of(const Placement& placement) {
  if (placement.phase() != Phase::kMoving) return std::nullopt;
  if (placement.target != kNoShard) {
    return Move{placement.since, placement.primary, placement.primary, placement.target, placement.swaps()};
  }
  return Move{placement.epoch, placement.primary, placement.backup, placement.incoming};
}

void Table::index(Way way, Range range, const Placement& placement) {
  const bool in = way == Way::kIn;
  if (placement.phase() == Phase::kLost) {
    tally(in, lost_, region_of(range.first), range);
    return;
  }
  tally(in, pages_, range);
  if (placement.phase() == Phase::kMerging) tally(in, merging_, region_of(range.first), range);
  index_shards(way, range, placement);
  index_pairs(way, range, placement);

  if (!placement.has_two_copies()) {
    tally(in, damaged_pages_, range);
    mark(in, damaged_, range);
    index_successions(way, range, placement);
  } else if (const auto move = move_of(placement)) {
    index_move(way, range, *move);
  } else {
    auto& idle = shards_.at(placement.primary).idle;
    RangeSet& shared = idle[placement.backup];
    mark(in, shared, range);
    if (shared.empty()) idle.erase(placement.backup);
  }
}

void Table::index_shards(Way way, Range range, const Placement& placement) {
  const bool in = way == Way::kIn;
  const bool repairing =
      !placement.has_two_copies() && placement.incoming != kNoShard && !placement.awaits_sources();
  // A witness holds nothing, so it may have been forgotten.
  if (placement.has_one_copy() && shards_.contains(placement.lineage.witness)) {
    ShardEntry& witness = shards_.at(placement.lineage.witness);
    witness.changed_at = totals_.index;
    tally(in, witness.witnessed, range);
  }
  for_each_named(placement, [&](ShardId id) {
    ShardEntry& shard = shards_.at(id);
    shard.changed_at = totals_.index;
    mark(in, shard.runs, range);
    if (!placement.has_copy_on(id)) {
      tally(in, shard.retained_copy, range);
      return;
    }
    count(way, id, &Usage::copies, range);
    if (id == placement.primary) count(way, id, &Usage::primaries, range);
    if (has_vacancy(placement)) count(way, id, &Usage::unpaired, range);
    if (repairing) tally(in, shard.repairing, range);
  });
}

// Pages pass from a shard to its successor, so a run takes the room of one memory once.
void Table::index_successions(Way way, Range range, const Placement& placement) {
  std::vector<ShardEntry*> named;
  for_each_named(placement, [&](ShardId id) { named.push_back(&shards_.at(id)); });
  std::ranges::sort(named, {}, [](const ShardEntry* shard) {
    return std::tuple(shard->record.server, shard->record.shard_index, shard->id());
  });
  for (size_t index = 1; index < named.size(); ++index) {
    ShardEntry& earlier = *named[index - 1];
    ShardEntry& later = *named[index];
    if (!has_memory_of(later.record, earlier.record)) continue;
    tally(way == Way::kIn, earlier.passed_on, range);
    if (!placement.has_copy_on(later.id())) tally(way == Way::kIn, later.retained_again, range);
  }
}

void Table::index_pairs(Way way, Range range, const Placement& placement) {
  const bool in = way == Way::kIn;
  if (placement.primary == kNoShard) return;
  ShardEntry& primary = shards_.at(placement.primary);
  const ShardId target = placement.swaps() ? kNoShard : placement.target;
  for (const ShardId id : {placement.backup, placement.incoming, target}) {
    if (id == kNoShard) continue;
    ShardEntry& other = shards_.at(id);
    tally(in, primary.partners, id, range);
    tally(in, other.partners, primary.id(), range);
    // A target will replicate with the backup, and not with the primary that it replaces.
    ServerEntry& mate = *(id == target ? shards_.at(placement.backup) : primary).server;
    tally(in, mate.partners, other.record.server, range);
    tally(in, other.server->partners, mate.record.id, range);
    if (id != placement.backup) continue;
    tally(in, mate.whole_pairs, other.record.server, range);
    tally(in, other.server->whole_pairs, mate.record.id, range);
  }
}

void Table::index_move(Way way, Range range, const Move& move) {
  const bool in = way == Way::kIn;
  mark(in, moves_, range, move);
  for (const ShardId id : {move.sender, move.from, move.to}) mark(in, shards_.at(id).moves, range, move);
  if (!move.swaps) count(way, move.from, &Usage::leaving, range);
  if (move.of_primary()) {
    count(way, move.from, &Usage::leaving_primaries, range);
    count(way, move.to, &Usage::arriving_primaries, range);
  }
}

void Table::count(Way way, ShardId shard, uint64_t Usage::*field, Range range) {
  ShardEntry& counted = shards_.at(shard);
  tally(way == Way::kIn, counted.usage.*field, range);
  tally(way == Way::kIn, counted.server->usage.*field, range);
}

}  // namespace pagepool
