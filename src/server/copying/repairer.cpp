#include "server/copying/repairer.h"

namespace pagepool {
namespace {

/// Enough to keep the link busy while one receiver is slow. More would leave each run with one copy for
/// longer.
constexpr int kRepairsAtOnce = 4;

}  // namespace

void Repairer::on_change(Range range, const Placement& placement) {
  const auto outdated = [&](const Job& job) { return job.range.overlaps(range); };
  std::erase_if(waiting_, outdated);
  std::erase_if(active_, outdated);
  std::erase_if(reported_, outdated);

  if (placement.primary != context_.self || placement.incoming == kNoNode) return;
  Job job{range, placement.epoch, placement.incoming, placement.backup != kNoNode};
  job.priority = job.elective ? context_.table.elective_priority : Priority::kRepair;
  if (placement.condition == Condition::kMerging) {
    if (placement.sources.empty()) return;
    const Lineage& lineage = placement.lineage;
    for (const NodeId origin : placement.sources) {
      const bool is_whole = origin == lineage.elder || origin == lineage.keeper;
      job.sources.push_back({origin, is_whole ? kNoNode : lineage.elder, range.first, context_.now});
    }
  }
  waiting_.insert(job.elective ? waiting_.end() : waiting_.begin(), std::move(job));
}

void Repairer::on_merged(NodeId origin, Range range) {
  for (Job& job : active_) {
    for (Source& source : job.sources) {
      if (source.origin != origin || !job.range.covers(range) || !range.contains(source.merged_to)) continue;
      source.merged_to = range.end;
      source.ask_at = context_.now + context_.settings.heartbeat;
      context_.turn_by(context_.now);
    }
  }
}

void Repairer::on_turn() {
  admit();
  for (auto it = active_.begin(); it != active_.end();) {
    if (advance(*it)) {
      ++it;
      continue;
    }
    report(*it);
    reported_.push_back(std::move(*it));
    it = active_.erase(it);
    context_.turn_by(context_.now);
  }
}

void Repairer::admit() {
  while (!waiting_.empty()) {
    // The directory limits the backups that move, and they must not keep a repair waiting.
    const auto repairs = std::ranges::count(active_, false, &Job::elective);
    if (repairs >= kRepairsAtOnce) return;
    active_.push_back(std::move(waiting_.front()));
    waiting_.pop_front();
  }
}

bool Repairer::advance(Job& job) {
  // A full witness is tried again and again, since the directory can replace it only once the elder is dead.
  if (job.fill && job.fill->take_setback()) report(job);
  if (job.fill) return job.fill->state() == Transfer::State::kRunning;
  // A whole backup could take over in its turn, and it knows nothing of the leases that this node granted.
  if (pull_sources(job) && !takeover_.is_contested(job.range.first)) {
    const bool to_witness = !job.elective && job.sources.empty();
    job.fill = transfers_.start({.purpose = Purpose::kFill,
                                 .priority = job.priority,
                                 .to = job.incoming,
                                 .epoch = job.epoch,
                                 .origin = context_.self,
                                 .range = job.range,
                                 .insistent = to_witness});
  }
  return true;
}

bool Repairer::pull_sources(Job& job) {
  bool merged = true;
  for (Source& source : job.sources) {
    if (source.merged_to == job.range.end) continue;
    merged = false;
    if (!context_.reached(source.ask_at)) continue;
    context_.network.note("merge_source_pulled");
    const Pull pull{
        Purpose::kMerge, job.epoch, source.origin, {source.merged_to, job.range.end}, source.elder};
    partners_.send(context_.table.heir_of(source.origin), pull);
    source.ask_at = context_.now + context_.settings.heartbeat;
  }
  return merged;
}

void Repairer::report(const Job& job) {
  directory_.send(Filled{job.range, job.epoch, job.fill->state() != Transfer::State::kDone});
}

void Repairer::on_new_directory() {
  for (const Job& job : reported_) report(job);
}

}  // namespace pagepool
