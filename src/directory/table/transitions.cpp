#include "directory/table/transitions.h"

#include "base/check.h"

namespace pagepool::transition {
namespace {

/// Each return starts the fill again, so a server that keeps coming and going must not be asked for ever.
constexpr size_t kMostPartialBackups = 6;

bool is_evicted(ShardId shard, const Fates& fate) {
  return shard != kNoShard && fate(shard) != Fate::kMember;
}

bool has_evicted_copy(const Placement& run, const Fates& fate) {
  return is_evicted(run.primary, fate) || is_evicted(run.backup, fate) || is_evicted(run.incoming, fate) ||
         is_evicted(run.target, fate);
}

void drop_operation(Placement& run) {
  run.target = run.incoming = kNoShard;
  run.since = {};
  run.slice = 0;
}

/// One of two whole copies is evicted. If both are, the backup is the survivor and is replaced in turn.
void lose_whole_copy(Placement& run, const Fates& fate, Epoch next) {
  drop_operation(run);
  if (is_evicted(run.primary, fate)) {
    std::swap(run.primary, run.backup);
    run.primary_since = next;
  }
  run.lineage = {.former = run.backup, .survivor = run.primary};
  run.backup = kNoShard;
}

/// The survivor goes on alone. Whoever acknowledges its writes from now on is needed to rebuild the run
/// without it.
void appoint_partial_backup(Placement& run, ShardId partial_backup) {
  run.incoming = partial_backup;
  if (run.incoming == kNoShard) {
    if (run.lineage.witness == kNoShard) run.lineage.solo = true;
  } else if (!run.lineage.names(run.incoming)) {
    run.lineage.partial_backups.push_back(run.incoming);
  }
}

/// Without the former replica there can be no merge that would have to stop the survivor's reads.
bool wants_witness(const Lineage& lineage, const Fates& fate) {
  return !lineage.solo && lineage.witness == kNoShard && fate(lineage.former) != Fate::kDead;
}

/// The survivor is evicted. Its last partial backup keeps the writes that it has, and collects the rest.
void begin_merge(Placement& run, Epoch next) {
  run.condition = Condition::kMerging;
  run.primary = std::exchange(run.incoming, kNoShard);
  run.since = run.epoch;
  run.primary_since = next;
}

/// The copies that between them have every acknowledged write, if the survivor cannot be had.
std::vector<ShardId> stand_ins(const Lineage& lineage) {
  std::vector<ShardId> shards{lineage.former};
  for (const ShardId partial_backup : lineage.partial_backups) {
    if (!lineage.succeeds_survivor(partial_backup)) shards.push_back(partial_backup);
  }
  return shards;
}

bool is_lost(const Lineage& lineage, const Fates& fate) {
  const auto is_gone = [&](ShardId shard) { return fate(shard) == Fate::kDead; };
  return is_gone(lineage.survivor) && std::ranges::any_of(stand_ins(lineage), is_gone);
}

std::vector<ShardId> sources_of(const Placement& run, const Fates& fate) {
  const Lineage& lineage = run.lineage;
  std::vector<ShardId> sources{lineage.survivor};
  const auto is_old = [&](ShardId shard) { return fate(shard) == Fate::kOld; };
  const auto is_doubted = [&](ShardId shard) { return fate(shard) == Fate::kDoubted || is_old(shard); };
  // They may lack the same write.
  if (is_old(lineage.survivor) && std::ranges::any_of(stand_ins(lineage), is_old)) return {};
  if (fate(lineage.survivor) == Fate::kInherited || is_doubted(lineage.survivor)) {
    std::ranges::copy(lineage.survivor_successors, std::back_inserter(sources));
    // Each of its writes has one other copy, which alone can show that an image lacks it.
    if (is_doubted(lineage.survivor)) std::ranges::copy(stand_ins(lineage), std::back_inserter(sources));
  } else {
    // A survivor that read without a lease may still be doing so, and nobody's grant bounds that.
    if (lineage.solo && fate(lineage.survivor) != Fate::kDead) return {};
    if (lineage.witness != kNoShard && fate(lineage.survivor) != Fate::kDead) return {};
    sources = stand_ins(lineage);
    if (std::ranges::any_of(sources, is_doubted)) return {};
  }
  std::erase(sources, run.primary);
  // A partial backup keeps its copy in any role, so the primary must have whatever its new backup has.
  if (lineage.is_partial_backup(run.incoming) && std::ranges::find(sources, run.incoming) == sources.end())
    sources.push_back(run.incoming);
  const bool in_reach = std::ranges::all_of(
      sources, [&](ShardId shard) { return fate(shard) != Fate::kAway && fate(shard) != Fate::kDead; });
  return in_reach ? sources : std::vector<ShardId>{};
}

void staff_merge(Placement& run, const Fates& fate, const Recruit& recruit, Epoch next) {
  if (is_evicted(run.incoming, fate)) run.incoming = kNoShard;
  if (run.primary == kNoShard || is_evicted(run.primary, fate)) {
    // The incoming copy of a merge keeps its pages only if it is listed, so it may as well be the primary.
    run.primary = run.incoming != kNoShard ? std::exchange(run.incoming, kNoShard) : recruit(kNoShard);
    if (run.primary != kNoShard) run.since = run.primary_since = next;
  }
  if (run.primary != kNoShard && run.incoming == kNoShard) run.incoming = recruit(run.primary);
  run.sources = sources_of(run, fate);
}

}  // namespace

Placement create(PageKey extent, ShardId primary, ShardId backup, Epoch next) {
  return {.extent = extent, .epoch = next, .primary_since = next, .primary = primary, .backup = backup};
}

bool is_idle(const Placement& run) { return run.phase() == Phase::kWhole; }

Placement move_primary(Placement run, ShardId target, uint32_t slice, Epoch next) {
  POOL_CHECK(is_idle(run) && target != run.primary, "extent {} cannot move", run.extent);
  run.target = target;
  run.slice = slice;
  run.since = next;
  return run;
}

Placement move_backup(Placement run, ShardId incoming, Epoch next) {
  POOL_CHECK(is_idle(run) && !run.has_copy_on(incoming), "extent {} cannot move", run.extent);
  run.incoming = incoming;
  run.epoch = next;
  return run;
}

Placement cancel(Placement run, Epoch next) {
  POOL_CHECK(run.has_two_copies(), "the repair of extent {} cannot be cancelled", run.extent);
  drop_operation(run);
  run.epoch = next;
  return run;
}

bool has_intent(const Placement& run, Epoch since) { return run.target != kNoShard && run.since == since; }

std::optional<Placement> publish(const Run& remainder, const Publish& request, ShardId sender,
                                 const Fates& fate) {
  Placement run = remainder.placement;
  if (!has_intent(run, request.since) || sender != run.primary || has_evicted_copy(run, fate))
    return std::nullopt;
  if (request.range.first != remainder.range.first || !remainder.range.covers(request.range))
    return std::nullopt;
  run.backup = run.backup_of_target();
  run.primary = run.target;
  run.epoch = run.primary_since = run.since;
  drop_operation(run);
  return run;
}

bool is_filling(const Placement& run, Epoch epoch, ShardId sender, const Fates& fate) {
  return run.incoming != kNoShard && run.epoch == epoch && run.primary == sender &&
         !has_evicted_copy(run, fate) && !run.awaits_sources();
}

Placement filled(Placement run, Epoch next) {
  run.backup = run.incoming;
  drop_operation(run);
  run.condition = Condition::kServed;
  run.lineage = {};
  run.sources.clear();
  run.epoch = next;
  return run;
}

std::optional<Placement> fill_failed(Placement run, const Fates& fate, const Recruit& recruit, Epoch next,
                                     bool is_checked) {
  if (run.phase() == Phase::kMoving) return cancel(std::move(run), next);
  const ShardId relief = recruit(run.primary);
  if (run.phase() == Phase::kMerging) {
    run.incoming = relief;
    run.sources = sources_of(run, fate);
  } else {
    // Without the former replica nothing can be rebuilt from the partial backups, so they may free what they
    // hold.
    const bool partial_backups_matter = !is_checked || fate(run.lineage.former) != Fate::kDead;
    if (partial_backups_matter && relief == kNoShard) return std::nullopt;
    if (!partial_backups_matter) run.lineage.partial_backups.clear();
    appoint_partial_backup(run, relief);
  }
  run.epoch = next;
  return run;
}

std::optional<Placement> readmit(Placement run, ShardId successor, const Fates& fate, Epoch next) {
  const Lineage& lineage = run.lineage;
  if (!run.has_one_copy() || has_evicted_copy(run, fate) || lineage.is_partial_backup(successor) ||
      lineage.partial_backups.size() >= kMostPartialBackups)
    return std::nullopt;
  appoint_partial_backup(run, successor);
  run.epoch = next;
  return run;
}

std::optional<Placement> resume(Placement run, ShardId retained, ShardId successor, ShardId mate,
                                const std::function<bool(ShardId)>& may_pair, const Fates& fate, Epoch next) {
  Lineage& lineage = run.lineage;
  if (run.phase() != Phase::kMerging || !lineage.was_whole(retained) || has_evicted_copy(run, fate) ||
      lineage.is_partial_backup(successor))
    return std::nullopt;

  // The two have all the pages between them, so the mate gets its role back if it has lost it while it
  // waited.
  if (lineage.is_partial_backup(mate) && run.primary != mate) {
    run.primary = mate;
    run.incoming = kNoShard;
    run.since = run.primary_since = next;
  }
  std::array others{run.primary, run.incoming};
  if (lineage.succeeds_survivor(run.incoming)) std::ranges::reverse(others);
  const auto* found = std::ranges::find_if(others, [&](ShardId other) {
    return other != kNoShard && other != successor && (other == mate || may_pair(other));
  });
  const ShardId partner = found != others.end() ? *found : kNoShard;
  if (partner == kNoShard && run.incoming != kNoShard) return std::nullopt;

  lineage.partial_backups.push_back(successor);
  if (retained == lineage.survivor) lineage.survivor_successors.push_back(successor);
  // The former replica's server leads, whichever is back first. If both went together, it was the primary.
  if (retained == lineage.survivor && partner != kNoShard && partner == run.primary) {
    run.incoming = successor;
  } else {
    if (std::exchange(run.primary, successor) != successor) run.since = run.primary_since = next;
    run.incoming = partner;
  }
  run.sources = sources_of(run, fate);
  run.epoch = next;
  return run;
}

std::optional<Placement> list_successors(Placement run, const Successors& successor_of, const Fates& fate,
                                         Epoch next) {
  if (run.phase() != Phase::kMerging) return std::nullopt;
  Lineage& lineage = run.lineage;
  const size_t listed = lineage.partial_backups.size();
  for (const ShardId member : {run.primary, run.incoming}) {
    const auto precedes = [&](ShardId shard) { return successor_of(shard) == member; };
    // resume() lists the successors of the whole copies, as it gives them their roles.
    if (member == kNoShard || lineage.names(member) || precedes(lineage.former) || precedes(lineage.survivor))
      continue;
    if (std::ranges::any_of(stand_ins(lineage), precedes)) lineage.partial_backups.push_back(member);
  }
  if (lineage.partial_backups.size() == listed) return std::nullopt;
  run.sources = sources_of(run, fate);
  run.epoch = next;
  return run;
}

std::optional<Placement> prune(Placement run, ShardId spent, ShardId successor, const Fates& fate,
                               Epoch next) {
  Lineage& lineage = run.lineage;
  // A shorter list stays, because readmit() counts the returns by it.
  if (lineage.partial_backups.size() <= kMostPartialBackups || has_evicted_copy(run, fate) ||
      !lineage.is_partial_backup(spent) || !lineage.is_partial_backup(successor))
    return std::nullopt;
  std::erase(lineage.partial_backups, spent);
  std::erase(lineage.survivor_successors, spent);
  if (run.phase() == Phase::kMerging) run.sources = sources_of(run, fate);
  run.epoch = next;
  return run;
}

std::optional<Placement> end_solo(const Placement& run, const Fates& fate, Epoch next) {
  const bool has_backup = run.phase() == Phase::kFilling && run.lineage.was_alone();
  const bool has_witness =
      run.phase() == Phase::kAlone && run.lineage.solo && run.lineage.witness != kNoShard;
  if ((!has_backup && !has_witness) || has_evicted_copy(run, fate)) return std::nullopt;
  Placement after = run;
  after.lineage.solo = false;
  if (has_backup) after.lineage.witness = kNoShard;
  after.epoch = next;
  return after;
}

Placement dismiss_incoming(Placement run, Epoch next) {
  POOL_CHECK(run.has_one_copy(), "extent {} has no survivor", run.extent);
  appoint_partial_backup(run, kNoShard);
  run.epoch = next;
  return run;
}

Placement dismiss_witness(Placement run, Epoch next) {
  run.lineage.witness = kNoShard;
  run.lineage.solo = true;
  run.epoch = next;
  return run;
}

Placement name_witness(Placement run, ShardId witness, Epoch next) {
  POOL_CHECK(run.phase() == Phase::kAlone && run.lineage.solo, "extent {} is not solo", run.extent);
  run.lineage.witness = witness;
  run.epoch = next;
  return run;
}

Placement release_survivor(Placement run, const Fates& fate, Epoch next) {
  run.lineage.solo = false;
  return release_witness(std::move(run), fate, next);
}

Placement release_witness(Placement run, const Fates& fate, Epoch next) {
  POOL_CHECK(run.phase() == Phase::kMerging, "the survivor of extent {} still reads", run.extent);
  run.lineage.witness = kNoShard;
  run.sources = sources_of(run, fate);
  run.epoch = next;
  return run;
}

std::optional<Placement> adopt(Placement run, const Adopt& request, ShardId sender, const Fates& fate,
                               Epoch next) {
  if (!run.has_one_copy() || run.epoch != request.epoch || run.primary != sender ||
      has_evicted_copy(run, fate) || !run.lineage.adopted_writes.empty())
    return std::nullopt;
  run.lineage.adopted_writes = request.writes;
  run.epoch = next;
  return run;
}

std::optional<Placement> merge_failed(Placement run, const Fates& fate, const Recruit& recruit, Epoch next) {
  if (run.phase() != Phase::kMerging) return std::nullopt;
  const ShardId failed = std::exchange(run.primary, recruit(kNoShard));
  // The survivor's server has every page, and so needs no room.
  for (const ShardId successor : run.lineage.survivor_successors) {
    if (run.primary == kNoShard && successor != failed && !is_evicted(successor, fate))
      run.primary = successor;
  }
  if (run.primary == kNoShard) return std::nullopt;
  run.incoming = kNoShard;
  run.epoch = run.since = run.primary_since = next;
  staff_merge(run, fate, recruit, next);
  return run;
}

bool can_fold(const Placement& left, const Placement& right) {
  return is_idle(left) && is_idle(right) && left.extent == right.extent && left.primary == right.primary &&
         left.backup == right.backup;
}

Placement fold(Placement left, const Placement& right, Epoch next) {
  POOL_CHECK(can_fold(left, right), "runs of extent {} cannot fold", left.extent);
  left.primary_since = std::max(left.primary_since, right.primary_since);
  left.epoch = next;
  return left;
}

std::optional<Placement> repair(const Placement& run, const Fates& fate, const Recruit& recruit, Epoch next,
                                const Recruit& find_witness) {
  if (run.phase() == Phase::kLost) return std::nullopt;
  Placement after = run;
  if (after.has_two_copies()) {
    if (!has_evicted_copy(after, fate)) return std::nullopt;
    if (!is_evicted(after.primary, fate) && !is_evicted(after.backup, fate)) return cancel(after, next);
    lose_whole_copy(after, fate, next);
  }
  if (after.has_one_copy() && is_evicted(after.primary, fate)) begin_merge(after, next);

  if (after.has_one_copy()) {
    if (after.incoming == kNoShard || is_evicted(after.incoming, fate)) {
      const ShardId partial_backup = recruit(after.primary);
      if (partial_backup == kNoShard && find_witness && wants_witness(after.lineage, fate))
        after.lineage.witness = find_witness(after.primary);
      appoint_partial_backup(after, partial_backup);
    }
  } else if (is_lost(after.lineage, fate)) {
    after = {.extent = run.extent, .condition = Condition::kLost};
  } else {
    staff_merge(after, fate, recruit, next);
  }
  if (after == run) return std::nullopt;
  after.epoch = next;
  return after;
}

}  // namespace pagepool::transition
