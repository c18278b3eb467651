#include "checks/aftermath.h"

#include "world/describe.h"

namespace pagepool::sim {

std::string unrepaired(Pool& pool, const CommittedTable& table) {
  const auto is_up = [&](NodeId id) {
    const Node* node = pool.node(id);
    return node != nullptr && node->alive() && !table.is_evicted(id);
  };
  for (const auto& [range, placement] : table.runs().slice(kEverything)) {
    if (placement.condition == Condition::kLost) continue;
    if (placement.condition != Condition::kServed || !is_up(placement.primary) || !is_up(placement.backup)) {
      return fmt::format("{} is not repaired: {}", describe(range), describe(placement));
    }
  }
  return {};
}

std::string leftovers(Pool& pool, const CommittedTable& table) {
  if (std::string harm = unrepaired(pool, table); !harm.empty()) return harm;
  std::map<const Node*, uint64_t> due;
  for (const auto& [key, past] : table.followed()) {
    const Placement& placement = past.back().placement;
    if (placement.primary == kNoNode) continue;
    const Node* primary = pool.node(placement.primary);
    const Node* backup = pool.node(placement.backup);
    if (primary->stored_count(key) != backup->stored_count(key)) {
      return fmt::format("the two copies of page {} differ", describe_page(key));
    }
    if (primary->stored(key) == nullptr) continue;
    ++due[primary];
    ++due[backup];
  }
  for (const Node& node : pool.nodes()) {
    if (!node.alive()) continue;
    const ShardStats held = node.shard().stats();
    if (held.pages_held != due[&node] || held.write_records > 0 || held.remnants > 0) {
      return fmt::format("{} keeps {} pages where {} are due, {} write records and {} remnants", node.name(),
                         held.pages_held, due[&node], held.write_records, held.remnants);
    }
  }
  return {};
}

}  // namespace pagepool::sim
