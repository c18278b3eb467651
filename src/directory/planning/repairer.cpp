#include "directory/planning/repairer.h"

namespace pagepool::directory {
namespace {

/// Into how many pieces an extent may be cut when no node has room for all of it.
constexpr uint64_t kMostPieces = 16;

bool has_vacancy(const Placement& run) {
  return run.condition != Condition::kLost && run.backup == kNoNode && run.incoming == kNoNode;
}

}  // namespace

void Repairer::run() {
  // Too early there would seem to be no backups, and a run that has gone solo is harder to recover.
  if (!term_.watch.has_gathered()) return;
  if (node_changes_ != term_.node_changes()) {
    node_changes_ = term_.node_changes();
    for (const auto& [id, node] : term_.table.nodes()) {
      if (node.evicted()) repair_all(RangeSet(node.runs));
    }
  }
  if (retry_.fires(term_.now(), term_.settings.silence, term_.watch.revision())) {
    repair_all(std::exchange(wanting_, {}));
  }
  if (forget_.fires(term_.now(), term_.settings.heartbeat)) forget_unnamed();
}

void Repairer::replace_incoming(Range range, const Placement& placement) {
  const auto recruit_for_range = [&](NodeId beside) { return recruit(range.size(), beside); };
  auto replaced =
      transition::fill_failed(placement, term_.fates(), recruit_for_range, term_.table.next_epoch());
  if (!replaced) return;
  term_.put_run(range, std::move(*replaced));
  wanting_.assign(range, {});
}

void Repairer::repair_all(const RangeSet& ranges) {
  ranges.for_each(kEverything, [&](Range within, std::monostate /*in*/) {
    for (const auto& [range, placement] : term_.table.runs().slice(within)) repair(range, placement);
  });
}

void Repairer::repair(Range range, const Placement& placement) {
  const auto recruit_for_range = [&](NodeId beside) { return recruit(range.size(), beside); };
  auto repaired = transition::repair(placement, term_.fates(), recruit_for_range, term_.table.next_epoch());
  if (const Placement& after = repaired ? *repaired : placement; has_vacancy(after)) {
    const uint64_t piece = term_.table.extent_of(range.first).size() / kMostPieces + 1;
    if (range.size() > piece && recruit(piece, after.primary) != kNoNode) {
      const PageKey middle = range.first + range.size() / 2;
      repair({range.first, middle}, placement);
      repair({middle, range.end}, placement);
      return;
    }
    wanting_.assign(range, {});
  }
  if (!repaired) return;
  if (repaired->condition != placement.condition) {
    term_.outbox.note(repaired->condition == Condition::kLost ? "run_lost" : "merge_begun");
  }
  if (repaired->lineage.solo && !placement.lineage.solo) term_.outbox.note("run_went_solo");
  term_.put_run(range, std::move(*repaired));
}

NodeId Repairer::recruit(uint64_t pages, NodeId beside) {
  const NodeEntry* chosen =
      chooser_.choose({.pages = pages, .beside = term_.table.member(beside), .urgent = true});
  return chosen != nullptr ? chosen->id() : kNoNode;
}

void Repairer::forget_unnamed() {
  std::vector<ServerId> forgotten;
  for (const auto& [id, server] : term_.table.servers()) {
    for (const NodeEntry* node : std::vector(server.evicted)) {
      if (node->runs.empty()) term_.forget_node(node->id());
    }
    // A server that crashed stays on the list, as a reminder. One that was meant to go does so after a while.
    if (!server.members.empty() || !server.evicted.empty() ||
        !(server.is_draining() || server.record.declared_dead)) {
      gone_since_.erase(id);
    } else if (term_.now() - gone_since_.try_emplace(id, term_.now()).first->second >
               term_.settings.host_retirement) {
      forgotten.push_back(id);
    }
  }
  for (const ServerId id : forgotten) {
    term_.record(ForgetServer{id});
    gone_since_.erase(id);
  }
}

}  // namespace pagepool::directory
