#include "directory/table/transitions.h"

#include "base/check.h"

namespace pagepool::transition {
namespace {

bool is_evicted(NodeId node, const Fates& fate) { return node != kNoNode && fate(node) != Fate::kMember; }

bool has_evicted_copy(const Placement& run, const Fates& fate) {
  return is_evicted(run.primary, fate) || is_evicted(run.backup, fate) || is_evicted(run.incoming, fate) ||
         is_evicted(run.target, fate);
}

void drop_operation(Placement& run) {
  run.target = run.incoming = kNoNode;
  run.since = {};
  run.slice = 0;
}

/// One of two whole copies is evicted. If both are, the backup is the keeper and is replaced in turn.
void lose_whole_copy(Placement& run, const Fates& fate, Epoch next) {
  drop_operation(run);
  if (is_evicted(run.primary, fate)) {
    std::swap(run.primary, run.backup);
    run.tenure = next;
  }
  run.lineage = {.elder = run.backup, .keeper = run.primary};
  run.backup = kNoNode;
}

/// The keeper goes on alone. Whoever confirms its writes from now on is needed to rebuild the run without it.
void appoint_witness(Placement& run, NodeId witness) {
  run.incoming = witness;
  if (run.incoming == kNoNode) {
    run.lineage.solo = true;
  } else if (!run.lineage.names(run.incoming)) {
    run.lineage.witnesses.push_back(run.incoming);
  }
}

/// The keeper is evicted. Its last witness keeps the writes that it has, and collects the rest.
void begin_merge(Placement& run, Epoch next) {
  run.condition = Condition::kMerging;
  run.primary = std::exchange(run.incoming, kNoNode);
  run.since = run.epoch;
  run.tenure = next;
}

bool is_lost(const Lineage& lineage, const Fates& fate) {
  const auto is_gone = [&](NodeId node) { return fate(node) == Fate::kDead; };
  return is_gone(lineage.keeper) &&
         (is_gone(lineage.elder) || std::ranges::any_of(lineage.witnesses, is_gone));
}

std::vector<NodeId> sources_of(const Placement& run, const Fates& fate) {
  const Lineage& lineage = run.lineage;
  if (fate(lineage.keeper) == Fate::kInherited) {
    // A witness keeps its copy in any role, so the primary must have whatever its new backup has.
    if (lineage.is_witness(run.incoming)) return {lineage.keeper, run.incoming};
    return {lineage.keeper};
  }
  // A keeper that read without a lease may still be doing so, and nobody's grant bounds that.
  if (lineage.solo && fate(lineage.keeper) != Fate::kDead) return {};
  std::vector<NodeId> sources{lineage.elder};
  for (const NodeId witness : lineage.witnesses) {
    if (witness != run.primary) sources.push_back(witness);
  }
  const bool in_reach = std::ranges::all_of(
      sources, [&](NodeId node) { return fate(node) == Fate::kInherited || fate(node) == Fate::kMember; });
  return in_reach ? sources : std::vector<NodeId>{};
}

void staff_merge(Placement& run, const Fates& fate, const Recruit& recruit, Epoch next) {
  if (is_evicted(run.incoming, fate)) run.incoming = kNoNode;
  if (run.primary == kNoNode || is_evicted(run.primary, fate)) {
    // The incoming copy of a merge holds nothing of its own, so it may as well start again as the primary.
    run.primary = run.incoming != kNoNode ? std::exchange(run.incoming, kNoNode) : recruit(kNoNode);
    if (run.primary != kNoNode) run.since = run.tenure = next;
  }
  if (run.primary != kNoNode && run.incoming == kNoNode) run.incoming = recruit(run.primary);
  run.sources = sources_of(run, fate);
}

}  // namespace

Placement create(PageKey extent, NodeId primary, NodeId backup, Epoch next) {
  return {.extent = extent, .epoch = next, .tenure = next, .primary = primary, .backup = backup};
}

bool is_idle(const Placement& run) {
  return run.condition == Condition::kServed && run.backup != kNoNode && run.target == kNoNode &&
         run.incoming == kNoNode;
}

Placement move_primary(Placement run, NodeId target, uint32_t slice, Epoch next) {
  POOL_CHECK(is_idle(run) && target != run.primary, "extent {} cannot move", run.extent);
  run.target = target;
  run.slice = slice;
  run.since = next;
  return run;
}

Placement move_backup(Placement run, NodeId incoming, Epoch next) {
  POOL_CHECK(is_idle(run) && !run.has_copy_on(incoming), "extent {} cannot move", run.extent);
  run.incoming = incoming;
  run.epoch = next;
  return run;
}

Placement cancel(Placement run, Epoch next) {
  POOL_CHECK(run.backup != kNoNode, "the repair of extent {} cannot be cancelled", run.extent);
  drop_operation(run);
  run.epoch = next;
  return run;
}

bool has_intent(const Placement& run, Epoch since) { return run.target != kNoNode && run.since == since; }

std::optional<Placement> publish(const Run& remainder, const Publish& request, NodeId sender,
                                 const Fates& fate) {
  Placement run = remainder.placement;
  if (!has_intent(run, request.since) || sender != run.primary || has_evicted_copy(run, fate))
    return std::nullopt;
  if (request.range.first != remainder.range.first || !remainder.range.covers(request.range))
    return std::nullopt;
  run.backup = run.backup_of_target();
  run.primary = run.target;
  run.epoch = run.tenure = run.since;
  drop_operation(run);
  return run;
}

bool is_filling(const Placement& run, Epoch epoch, NodeId sender, const Fates& fate) {
  return run.incoming != kNoNode && run.epoch == epoch && run.primary == sender &&
         !has_evicted_copy(run, fate) && (run.condition == Condition::kServed || !run.sources.empty());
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

std::optional<Placement> fill_failed(Placement run, const Fates& fate, const Recruit& recruit, Epoch next) {
  if (run.backup != kNoNode) return cancel(std::move(run), next);
  const NodeId relief = recruit(run.primary);
  if (run.condition == Condition::kMerging) {
    run.incoming = relief;
    run.sources = sources_of(run, fate);
  } else {
    // Without the elder nothing can be rebuilt from the witnesses, so they may free what they hold.
    const bool witnesses_matter = fate(run.lineage.elder) != Fate::kDead;
    if (witnesses_matter && relief == kNoNode) return std::nullopt;
    if (!witnesses_matter) run.lineage.witnesses.clear();
    appoint_witness(run, relief);
  }
  run.epoch = next;
  return run;
}

std::optional<Placement> take_back(Placement run, NodeId heir, const Fates& fate, Epoch next) {
  // Each return starts the fill again, so a server that keeps coming and going must not be asked for ever.
  constexpr size_t kMostWitnesses = 6;
  const Lineage& lineage = run.lineage;
  if (run.condition != Condition::kServed || run.backup != kNoNode || has_evicted_copy(run, fate) ||
      lineage.is_witness(heir) || lineage.witnesses.size() >= kMostWitnesses)
    return std::nullopt;
  appoint_witness(run, heir);
  run.epoch = next;
  return run;
}

std::optional<Placement> merge_failed(Placement run, const Fates& fate, const Recruit& recruit, Epoch next) {
  if (run.condition != Condition::kMerging) return std::nullopt;
  run.primary = recruit(kNoNode);
  if (run.primary == kNoNode) return std::nullopt;
  run.incoming = kNoNode;
  run.epoch = run.since = run.tenure = next;
  staff_merge(run, fate, recruit, next);
  return run;
}

bool can_fold(const Placement& left, const Placement& right) {
  return is_idle(left) && is_idle(right) && left.extent == right.extent && left.primary == right.primary &&
         left.backup == right.backup;
}

Placement fold(Placement left, const Placement& right, Epoch next) {
  POOL_CHECK(can_fold(left, right), "runs of extent {} cannot fold", left.extent);
  left.tenure = std::max(left.tenure, right.tenure);
  left.epoch = next;
  return left;
}

std::optional<Placement> repair(const Placement& run, const Fates& fate, const Recruit& recruit, Epoch next) {
  if (run.condition == Condition::kLost) return std::nullopt;
  Placement after = run;
  if (after.backup != kNoNode) {
    if (!has_evicted_copy(after, fate)) return std::nullopt;
    if (!is_evicted(after.primary, fate) && !is_evicted(after.backup, fate)) return cancel(after, next);
    lose_whole_copy(after, fate, next);
  }
  if (after.condition == Condition::kServed && is_evicted(after.primary, fate)) begin_merge(after, next);

  if (after.condition == Condition::kServed) {
    if (after.incoming == kNoNode || is_evicted(after.incoming, fate))
      appoint_witness(after, recruit(after.primary));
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
