#include "server/copying/repairer.h"

#include "base/slices.h"

namespace pagepool {
namespace {

/// Enough to keep the link busy while one receiver is slow. More would leave each run with one copy for
/// longer.
constexpr int kRepairsAtOnce = 4;
constexpr int kPagesCheckedInTurn = 128;

/// What is left of `whole` without `cut`, which overlaps it.
std::vector<Range> outside(Range whole, Range cut) {
  std::vector<Range> parts;
  if (whole.first < cut.first) parts.push_back({whole.first, cut.first});
  if (cut.end < whole.end) parts.push_back({cut.end, whole.end});
  return parts;
}

template <typename Item>
std::vector<Item> take_overlapping(std::vector<Item>& items, Range range) {
  const auto overlaps = [&](const Item& item) { return item.range.overlaps(range); };
  std::vector<Item> taken;
  std::ranges::copy_if(items, std::back_inserter(taken), overlaps);
  std::erase_if(items, overlaps);
  return taken;
}

}  // namespace

Repairer::Job Repairer::Job::part(Range within) const {
  Job job = *this;
  job.range = within;
  job.fill.reset();
  job.setbacks = 0;
  job.checked_to = std::min(checked_to, within.end);
  for (Source& source : job.sources)
    source.merged_to = std::clamp(source.merged_to, within.first, within.end);
  return job;
}

// The rest of a run keeps its epoch, so no later change would start its repair again.
void Repairer::cut_out(Range range) {
  const auto cut_from = [&](auto& jobs) {
    for (auto it = jobs.upper_bound(range.first); it != jobs.end() && it->second.range.overlaps(range);
         it = jobs.upper_bound(range.first)) {
      const Job job = std::move(jobs.extract(it).mapped());
      for (const Range rest : outside(job.range, range)) jobs.emplace(rest.end, job.part(rest));
    }
  };
  for (Line& line : lines_) cut_from(line.jobs);
  cut_from(deferred_);
  cut_from(unmended_);
  for (const Job& job : take_overlapping(active_, range)) {
    for (const Range rest : outside(job.range, range)) active_.push_back(job.part(rest));
  }
  for (const Filled& filled : take_overlapping(reported_, range)) {
    for (const Range rest : outside(filled.range, range)) reported_.emplace_back(filled).range = rest;
  }
}

void Repairer::on_change(Range range, const Placement& placement) {
  cut_out(range);
  follow_sharing(range, placement);

  if (placement.primary != context_.self || placement.incoming == kNoShard) return;
  Job job{range, placement.epoch, placement.incoming, placement.phase() == Phase::kMoving};
  job.priority = job.elective ? context_.table.elective_priority : Priority::kRepair;
  if (placement.phase() == Phase::kMerging) {
    if (placement.sources.empty()) return;
    plan_merge(job, placement);
  } else if (placement.phase() == Phase::kFilling) {
    job.compares = context_.table.holder_of(placement.lineage.former) == job.incoming;
    if (!job.compares) job.absentee = placement.lineage.former;
  }
  // The directory limits the backups that move, and their priority keeps them out of a repair's way.
  if (job.elective) {
    active_.push_back(std::move(job));
  } else if (absentees_.is_awaited(job.absentee)) {
    context_.network.note("fill_deferred");
    deferred_.emplace(range.end, std::move(job));
  } else {
    line_of(job).jobs.emplace(range.end, std::move(job));
  }
}

void Repairer::plan_merge(Job& job, const Placement& placement) const {
  const Lineage& lineage = placement.lineage;
  job.priority = Priority::kAwaited;
  for (const ShardId origin : placement.sources) {
    const ShardId former = lineage.was_whole(origin) ? kNoShard : lineage.former;
    job.sources.push_back({origin, former, job.range.first, context_.now});
  }
  job.compares = lineage.is_partial_backup(job.incoming);
  job.resumes = lineage.is_partial_backup(context_.self);
  for (const ShardId whole : {lineage.survivor, lineage.former}) {
    const ShardId holder = context_.table.holder_of(whole);
    const bool has_resumed = lineage.is_partial_backup(holder) && placement.has_copy_on(holder);
    if (!has_resumed && absentees_.may_return(whole)) job.absentee = whole;
  }
}

void Repairer::follow_sharing(Range range, const Placement& placement) {
  if (placement.primary != context_.self || !placement.has_one_copy()) return shared_since_.erase(range);
  if (placement.lineage.partial_backups.size() > 1) return;
  for (const Range gap : shared_since_.gaps(range)) shared_since_.assign(gap, placement.epoch);
}

Epoch Repairer::third_copies_since(const Job& job) const {
  const Placement& run = *context_.table.placement_of(job.range.first);
  const auto is_third = [&](ShardId shard) {
    const ShardId holder = context_.table.holder_of(shard);
    return holder != context_.self && holder != job.incoming;
  };
  Epoch since{UINT64_MAX};
  if (std::ranges::none_of(run.lineage.partial_backups, is_third) && !is_third(run.lineage.former) &&
      !is_third(run.lineage.survivor))
    return since;
  if (!shared_since_.gaps(job.range).empty()) return Epoch{};
  shared_since_.for_each(job.range, [&](Range /*part*/, Epoch epoch) { since = std::min(since, epoch); });
  return since;
}

void Repairer::on_merged(ShardId origin, Range range) {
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
  for (Line& line : lines_) admit(line);
  for (auto it = active_.begin(); it != active_.end();) {
    if (!advance(*it)) {
      const bool copied = it->fill->state() == Transfer::State::kDone;
      copied ? report_copied(*it, it->range) : report({it->range, it->epoch, true});
    } else if (it->setbacks > 1 && !line_of(*it).jobs.empty()) {
      // The end of another repair may be what frees the memory that this one lacks.
      it->fill.reset();
      it->setbacks = 0;
      line_of(*it).jobs.emplace(it->range.end, *it);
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
    return !absentees_.is_awaited(entry.second.absentee) && line_of(entry.second).jobs.insert(entry).second;
  });
}

void Repairer::admit(Line& line) {
  const auto is_from_line = [&](const Job& job) { return !job.elective && &line_of(job) == &line; };
  while (!line.jobs.empty() &&
         std::ranges::count_if(active_, is_from_line) < capped(Pass::kCopy, kRepairsAtOnce)) {
    auto next = line.jobs.upper_bound(line.admitted_to);
    if (next == line.jobs.end()) next = line.jobs.begin();
    line.admitted_to = next->first;
    active_.push_back(std::move(line.jobs.extract(next).mapped()));
  }
}

bool Repairer::advance(Job& job) {
  if (job.fill && job.fill->take_setback()) on_setback(job);
  if (job.setbacks > 0 && job.sources.empty()) check_own_pages(job);
  if (job.fill) return job.fill->state() == Transfer::State::kRunning || !may_report(job.range);
  // A whole backup could take over in its turn, and it knows nothing of the leases that this shard granted.
  if (pull_sources(job) && !takeover_.is_contested(job.range.first)) start_fill(job);
  return true;
}

void Repairer::start_fill(Job& job) {
  const bool to_partial_backup = !job.elective && job.sources.empty();
  const TransferPlan plan{.purpose = Purpose::kFill,
                          .priority = job.priority,
                          .to = job.incoming,
                          .epoch = job.epoch,
                          .origin = context_.self,
                          .range = job.range,
                          .insistent = to_partial_backup,
                          .compares = job.compares,
                          .third_copies_since = job.compares ? third_copies_since(job) : Epoch{}};
  if (to_partial_backup && !job.compares) shared_since_.assign(job.range, Epoch{});
  job.fill = transfers_.start(plan);
}

bool Repairer::pull_sources(Job& job) {
  bool merged = true;
  for (Source& source : job.sources) {
    if (source.merged_to == job.range.end) continue;
    merged = false;
    if (!context_.reached(source.ask_at)) continue;
    context_.network.note("merge_source_pulled");
    const Pull pull{Purpose::kMerge, job.epoch,  source.origin, {source.merged_to, job.range.end},
                    source.former,   job.resumes};
    partners_.send(context_.table.holder_of(source.origin), pull);
    source.ask_at = context_.now + context_.settings.heartbeat;
  }
  return merged;
}

// A released write may have replaced the sound page that the fill sent, and the report frees every other
// copy.
bool Repairer::may_report(Range copied) const { return !replicator_.any_released_in(copied); }

void Repairer::on_setback(Job& job) {
  ++job.setbacks;
  // What did fit has two whole copies. Saying so lets retained copies go, which may be what fills the partial
  // backup.
  if (const PageKey copied_to = job.fill->acknowledged_to();
      copied_to > job.range.first && may_report({job.range.first, copied_to})) {
    context_.network.note("fill_ended_in_part");
    report_copied(job, {job.range.first, copied_to});
    job.range.first = copied_to;
  }
  directory_.send(Filled{job.range, job.epoch, true, false, job.checked_to < job.range.end});
}

// Once the former replica is dead, the partial backups are dropped to make room.
void Repairer::check_own_pages(Job& job) {
  const Placement* run = context_.table.placement_of(job.range.first);
  if (job.checked_to == job.range.end || run == nullptr || !context_.table.is_dead(run->lineage.former))
    return;
  for (int count = 0; count < capped(Pass::kCopy, kPagesCheckedInTurn); ++count) {
    const auto page =
        context_.copies.pages.first_in({std::max(job.checked_to, job.range.first), job.range.end});
    const Health health = page ? mender_.probe(page->key) : Health::kIntact;
    if (health == Health::kMending || health == Health::kOutOfReach) return;
    job.checked_to = page ? page->key + 1 : job.range.end;
  }
  context_.turn_by(context_.now);
}

// A page that went damaged keeps its lineage, and so the retained copy that may have it sound.
void Repairer::report_copied(const Job& job, Range copied) {
  for (const Range stretch : job.fill->unmended()) {
    if (!stretch.overlaps(copied)) continue;
    context_.network.note("damaged_page_kept_out_of_fill");
    Job rest = job.part(stretch.clipped_to(copied));
    if (copied.first < rest.range.first) report({{copied.first, rest.range.first}, job.epoch});
    copied.first = rest.range.end;
    unmended_.emplace(copied.first, std::move(rest));
  }
  if (!copied.empty()) report({copied, job.epoch});
}

void Repairer::on_heartbeat() {
  absl::erase_if(unmended_, [&](const auto& entry) {
    const Health health = mender_.probe(entry.second.range.first);
    return (health == Health::kIntact || health == Health::kBeyondRepair) &&
           line_of(entry.second).jobs.insert(entry).second;
  });
}

void Repairer::report(const Filled& filled) {
  send(filled);
  reported_.push_back(filled);
}

void Repairer::send(const Filled& filled) {
  const Placement* run = context_.table.placement_of(filled.range.first);
  if (filled.failed || run == nullptr) return directory_.send(filled);
  output_.tell_directory(filled, run->backup, run->incoming);
}

void Repairer::on_new_directory() {
  for (const Filled& filled : reported_) send(filled);
}

}  // namespace pagepool
