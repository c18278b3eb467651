// The RegionCalls that take, use and end snapshots.
#include <fmt/core.h>

#include "directory/serving/region_service.h"

namespace pagepool::directory {

bool RegionService::on_snapshot_call(Call call) {
  constexpr uint32_t kMostSavingParts = 1U << 16U;
  const SnapshotCall& asked = call.request.snapshot;
  if (term_.format_level() < kLevel6 || asked.regions.size() > kMostRegionsInSnapshot ||
      asked.part > asked.parts || asked.parts > kMostSavingParts)
    return false;
  if (call.request.verb == RegionVerb::kTakeSnapshot) {
    if (asked.regions.empty()) return false;
    changes_.push_back(std::move(call));
    return true;
  }
  const SnapshotBook::Entry* entry = term_.snapshots.find(asked.id);
  const bool stands = entry != nullptr && !entry->order.is_closed;
  if (call.request.verb == RegionVerb::kEndSnapshot) {
    if (stands) term_.snapshots.end(asked.id, "it has been saved or dropped");
    term_.prove_leadership();
    term_.outbox.send(call.link, RegionReply{.tag = call.caller.tag});
  } else if (stands) {
    term_.snapshots.use(asked);
    describe_snapshot(call, asked.id);
  } else {
    refuse(call, Status::conflict, term_.snapshots.why_ended(asked.id));
  }
  return true;
}

// It needs no proof of leadership, since only the shards' answers show that a snapshot stands.
void RegionService::describe_snapshot(const Call& call, uint64_t id) {
  term_.outbox.send(
      call.link,
      RegionReply{.tag = call.caller.tag, .regions = term_.snapshots.find(id)->regions, .snapshot = id});
}

void RegionService::begin_cut(const Call& call) {
  std::vector<Region> regions;
  for (const Region& meant : call.request.snapshot.regions) {
    const RegionRecord* record = record_named(meant.name);
    if (record == nullptr || record->region.id != meant.id)
      return refuse(call, Status::no_region, fmt::format("the region {} has been dropped", meant.name));
    if (record->restoring)
      return refuse(call, Status::unavailable, fmt::format("region {} is being restored", meant.name));
    regions.push_back(record->region);
  }
  if (term_.snapshots.all().size() >= SnapshotBook::kMostSnapshots) {
    return refuse(call, Status::no_space,
                  fmt::format("the pool has {} snapshots already", SnapshotBook::kMostSnapshots));
  }
  cutter_.emplace(term_, std::move(regions));
}

bool RegionService::finish_cut(const Call& call) {
  if (!is_wanted(call)) {
    cutter_->give_up();
    return true;
  }
  const SnapshotCutter::Progress progress = cutter_->advance();
  if (progress == SnapshotCutter::Progress::kTaken) {
    term_.outbox.note("snapshot_taken");
    describe_snapshot(call, cutter_->id());
  } else if (progress == SnapshotCutter::Progress::kGivenUp) {
    refuse(call, Status::unavailable, fmt::format("no snapshot could be taken: {}", cutter_->obstacle()));
  }
  return progress != SnapshotCutter::Progress::kWaiting;
}

}  // namespace pagepool::directory
