#include "server/copying/repairer.h"

namespace pagepool {
namespace {

/// Enough to keep the link busy while one receiver is slow. More would leave each run with one copy for
/// longer.
constexpr int kRepairsAtOnce = 4;

}  // namespace

void Repairer::on_change(Range range, const Placement& placement) {
  for (auto* jobs : {&waiting_, &deferred_}) {
    for (auto it = jobs->upper_bound(range.first); it != jobs->end() && it->second.range.overlaps(range);)
      it = jobs->erase(it);
  }
  const auto outdated = [&](const auto& item) { return item.range.overlaps(range); };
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
  } else if (!job.elective) {
    job.elder = placement.lineage.elder;
    job.compares = context_.table.holder_of(job.elder) == job.incoming;
  }
  // The directory limits the backups that move, and their priority keeps them out of a repair's way.
  if (job.elective) {
    active_.push_back(std::move(job));
  } else if (!job.compares && absentees_.is_awaited(job.elder)) {
    context_.network.note("fill_deferred");
    deferred_.emplace(range.end, std::move(job));
  } else {
    waiting_.emplace(range.end, std::move(job));
  }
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

void Repairer::on_no_room(Range range) {
  for (Job& job : active_) {
    if (!job.range.covers(range)) continue;
    ++job.setbacks;
    directory_.send(Filled{job.range, job.epoch, true, true});
  }
}

void Repairer::on_turn() {
  if (absentees_.end_waits()) resume_deferred();
  admit();
  for (auto it = active_.begin(); it != active_.end();) {
    if (!advance(*it)) {
      report({it->range, it->epoch, it->fill->state() != Transfer::State::kDone});
    } else if (it->setbacks > 1 && !waiting_.empty()) {
      // The end of another repair may be what frees the memory that this one lacks.
      it->fill.reset();
      it->comparison.reset();
      it->setbacks = 0;
      waiting_.emplace(it->range.end, *it);
    } else {
      ++it;
      continue;
    }
    it = active_.erase(it);
    context_.turn_by(context_.now);
  }
}

void Repairer::resume_deferred() {
  absl::erase_if(deferred_, [&](const auto& entry) {
    return !absentees_.is_awaited(entry.second.elder) && waiting_.insert(entry).second;
  });
}

void Repairer::admit() {
  while (!waiting_.empty() && std::ranges::count(active_, false, &Job::elective) < kRepairsAtOnce) {
    auto next = waiting_.upper_bound(admitted_to_);
    if (next == waiting_.end()) next = waiting_.begin();
    admitted_to_ = next->first;
    active_.push_back(std::move(waiting_.extract(next).mapped()));
  }
}

bool Repairer::advance(Job& job) {
  if (job.comparison) job.fill->allow_to(job.comparison->confirmed_to());
  if (job.fill && job.fill->take_setback()) on_setback(job);
  if (job.fill) return job.fill->state() == Transfer::State::kRunning;
  // A whole backup could take over in its turn, and it knows nothing of the leases that this node granted.
  if (pull_sources(job) && !takeover_.is_contested(job.range.first)) start_fill(job);
  return true;
}

void Repairer::start_fill(Job& job) {
  const bool to_witness = !job.elective && job.sources.empty();
  TransferPlan plan{.purpose = Purpose::kFill,
                    .priority = job.priority,
                    .to = job.incoming,
                    .epoch = job.epoch,
                    .origin = context_.self,
                    .range = job.range,
                    .insistent = to_witness,
                    .differences = job.compares ? std::make_shared<Differences>() : nullptr};
  job.fill = transfers_.start(plan);
  if (!job.compares) return;
  job.fill->allow_to(job.range.first);
  plan.purpose = Purpose::kCompare;
  job.comparison = transfers_.start(plan);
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
    partners_.send(context_.table.holder_of(source.origin), pull);
    source.ask_at = context_.now + context_.settings.heartbeat;
  }
  return merged;
}

void Repairer::on_setback(Job& job) {
  ++job.setbacks;
  // What did fit has two whole copies. Saying so lets remnants go, which may be what fills the witness.
  if (const PageKey copied_to = job.fill->confirmed_to(); copied_to > job.range.first) {
    context_.network.note("fill_ended_in_part");
    report({{job.range.first, copied_to}, job.epoch});
    job.range.first = copied_to;
  }
  directory_.send(Filled{job.range, job.epoch, true});
}

void Repairer::report(const Filled& filled) {
  directory_.send(filled);
  reported_.push_back(filled);
}

void Repairer::on_new_directory() {
  for (const Filled& filled : reported_) directory_.send(filled);
}

}  // namespace pagepool
