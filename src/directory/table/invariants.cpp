#include "directory/table/invariants.h"

#include "base/check.h"

namespace pagepool {
namespace {

bool has_distinct_nodes(const Placement& run) {
  const std::array nodes{run.primary, run.backup, run.incoming, run.swaps() ? kNoNode : run.target};
  return std::ranges::all_of(
      nodes, [&](NodeId node) { return node == kNoNode || std::ranges::count(nodes, node) == 1; });
}

/// Nodes compare only epochs, so these may differ only where the epochs do.
bool has_same_roles(const Placement& one, const Placement& other) {
  return location_of(one) == location_of(other) && one.backup == other.backup &&
         one.incoming == other.incoming;
}

void check_follows(PageKey key, const Placement& before, const Placement& after) {
  POOL_CHECK(after.epoch > before.epoch || has_same_roles(before, after),
             "pages from {} go from epoch {} to {}", key, raw(before.epoch), raw(after.epoch));
  if (after.condition == Condition::kLost) return;
  POOL_CHECK(before.condition != Condition::kLost, "lost pages from {} come back", key);

  const bool has_new_primary = after.primary != before.primary && after.primary != kNoNode;
  POOL_CHECK(has_new_primary ? after.tenure > before.epoch : after.tenure >= before.tenure,
             "the primary of pages from {} would take writes from epoch {}", key, raw(after.tenure));
  if (after.condition != Condition::kServed) return;
  for (const NodeId node : {after.primary, after.backup}) {
    POOL_CHECK(node == kNoNode || before.has_copy_on(node),
               "node {} counts as a whole copy of pages from {}, and was never sent them", raw(node), key);
  }
}

}  // namespace

void check_run_change(const Table& table, Range range, const Placement& after) {
  POOL_CHECK(has_distinct_nodes(after), "one node has two roles for pages from {}", range.first);
  table.runs().for_each(
      range, [&](Range part, const Placement& before) { check_follows(part.first, before, after); });
}

void check_node_change(const Table& table, const NodeRecord& after) {
  const NodeId id = after.member.id;
  // Others have stopped waiting for an evicted node, so its copies may be old.
  POOL_CHECK(after.member.evicted || table.member(id) != nullptr || id > table.totals().newest_node,
             "evicted node {} comes back", raw(id));
}

}  // namespace pagepool
