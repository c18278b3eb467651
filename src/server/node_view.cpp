// Applies the directory's changes to a node. Views can be missed, so each change is judged only by the
// placement before it and the placement after.
#include "server/node.h"

namespace pagepool {
namespace {

/// It was full and another node has taken its place, but it has the second copy of some writes.
bool is_relieved(const Placement& placement, NodeId node) {
  return placement.lineage.is_witness(node) && !placement.has_copy_on(node);
}

bool stays_witness(const Placement& before, const Placement& after, NodeId node) {
  return before.lineage.is_witness(node) && after.lineage.is_witness(node) &&
         before.lineage.elder == after.lineage.elder;
}

/// The epoch that assigned `node` a copy that is not yet whole, or zero if it has no such copy.
Epoch unfinished_since(const Placement& placement, NodeId node) {
  if (placement.incoming == node || is_relieved(placement, node)) return placement.epoch;
  const bool merges = placement.primary == node && placement.condition == Condition::kMerging;
  return merges || (placement.target == node && !placement.swaps()) ? placement.since : Epoch{};
}

}  // namespace

void Node::on_view(const View& view) {
  LocalTable& table = context_.table;
  applied_ = view.position.index;
  table.horizon = view.horizon;
  table.life = view.life;
  table.newest = view.newest;
  const bool closing_changed = std::exchange(table.closed_region, view.closed_region) != view.closed_region;
  table.closed_to_seal = view.closed_to_seal;
  if (view.complete) table.sealed_regions.clear();
  table.sealed_regions.insert(view.sealed_regions.begin(), view.sealed_regions.end());
  table.pages_per_second = view.pages_per_second;
  table.elective_priority = view.drains ? Priority::kDrain : Priority::kRebalance;
  if (view.complete || !view.members.empty() || !view.forgotten.empty()) learn_members(view);

  if (view.complete) table.roster = {};
  table.roster.newest = view.newest_host;
  for (const LiveHost& host : view.enrolled) table.roster.live[host.id] = host.nonce;
  for (const HostId host : view.retired) {
    table.roster.live.erase(host);
    table.roster.timed_out.erase(host);
  }
  table.roster.timed_out.insert(view.timed_out.begin(), view.timed_out.end());
  if (view.complete || !view.retired.empty()) sessions_.prune();

  if (view.complete) {
    RangeMap<bool> listed;
    for (const Run& run : view.runs) listed.assign(run.range, true);
    for (const Range gap : listed.gaps(kEverything)) {
      for (const auto& gone : table.runs.slice(gap)) learn_run(gone.range, {});
    }
  }
  for (const Run& run : view.runs) {
    learn_run(run.range, run.placement);
    if (!run.placement.exists()) table.sealed_regions.erase(region_of(run.range.first));
    for (auto& [node, remnant] : context_.remnants) {
      if (!run.placement.has_copy_on(node) && !run.placement.lineage.names(node))
        remnant->copies.erase(run.range);
    }
  }

  context_.frames.expect(view.likely_pages);

  backup_.on_view();
  echo_handovers();
  context_.wake_parked();
  if (view.complete) {
    mover_.on_new_directory();
    repairer_.on_new_directory();
    next_host_list_ = context_.now;  // Those sent while it had no directory were lost.
  }
  if (view.complete || !view.retired.empty() || closing_changed) report();
}

void Node::learn_members(const View& view) {
  auto& members = context_.table.members;
  if (view.complete) members.clear();
  for (const Member& member : view.members) members[member.id] = member;
  for (const NodeId node : view.forgotten) members.erase(node);
  absl::erase_if(context_.remnants, [&](const auto& remnant) { return !members.contains(remnant.first); });
  partners_.drop_evicted();
  callers_.prune();
  survey_is_stale_ = true;
}

void Node::learn_run(Range range, const Placement& placement) {
  RangeMap<Placement>& runs = context_.table.runs;
  if (context_.table.all_of(range, [&](const Placement& known) { return known == placement; })) return;
  auto before = runs.slice(range);
  for (const Range gap : runs.gaps(range)) before.push_back({gap, {}});

  if (placement.has_copy_on(context_.self) || is_relieved(placement, context_.self)) {
    runs.assign(range, placement);
  } else {
    runs.erase(range);
    if (placement.exists()) forwarding_.remember(range, location_of(placement));
  }
  survey_is_stale_ = true;

  mover_.on_change(range, placement);
  for (const auto& [part, old] : before) change_copy(part, old, placement);
  replicator_.on_change(range);
  takeover_.on_change(range);
  repairer_.on_change(range, placement);
  // With a lease in hand before the first slice is published, its first reads do not wait for one.
  if (placement.target == context_.self) partners_.request_grant(placement.backup_of_target());
}

void Node::change_copy(Range range, const Placement& before, const Placement& after) {
  POOL_CHECK(!after.exists() || after.epoch >= before.epoch, "the epoch of pages from {} fell from {} to {}",
             range.first, raw(before.epoch), raw(after.epoch));
  const NodeId self = context_.self;
  const Epoch assigned = unfinished_since(after, self);
  const bool starts_afresh = assigned != Epoch{} && assigned != unfinished_since(before, self);
  const bool is_surplus = before.exists() && !after.has_copy_on(self) && !mover_.is_leaving(range);
  if ((starts_afresh || is_surplus) && !stays_witness(before, after, self)) context_.discard(range);
  // This node may have missed a swap, and the eviction of the primary that it made.
  const bool is_new_tenure = before.primary != self || (before.swaps() && after.tenure != before.tenure);
  if (after.primary == self && is_new_tenure) takeover_.begin(range, before.replicates_to(self));
}

void Node::echo_handovers() {
  std::erase_if(handovers_, [&](const auto& waiting) {
    const auto& [link, handover] = waiting;
    const Placement* placement = context_.table.placement_of(handover.range.first);
    if (context_.table.is_behind(placement, handover.epoch)) return false;
    context_.network.send(link, handover);
    return true;
  });
}

void Node::survey_table() {
  named_.clear();
  primary_extents_.clear();
  context_.table.runs.for_each(kEverything, [&](Range /*range*/, const Placement& placement) {
    if (is_relieved(placement, context_.self)) return;
    named_.insert({placement.primary, placement.backup, placement.incoming, placement.target});
    if (placement.primary != context_.self) return;
    primary_extents_.insert(placement.extent);
    for (const NodeId source : placement.sources) named_.insert(context_.table.holder_of(source));
  });
  named_.erase(kNoNode);
  named_.erase(context_.self);
}

}  // namespace pagepool
