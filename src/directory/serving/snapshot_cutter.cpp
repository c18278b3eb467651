#include "directory/serving/snapshot_cutter.h"

#include <fmt/core.h>

namespace pagepool::directory {
namespace {

/// In multiples of Settings::grace(): twice what the slowest eviction takes.
constexpr int kPatienceForCut = 8;
/// The writes that one try has held back are long done before the next.
constexpr Duration kBetweenTries = 5 * kLongestCut;

}  // namespace

SnapshotCutter::SnapshotCutter(Term& term, std::vector<Region> regions)
    : term_(term),
      regions_(std::move(regions)),
      deadline_(term.now() + kPatienceForCut * term.settings.grace()) {}

SnapshotCutter::Progress SnapshotCutter::advance() {
  term_.watch.on_waiting();
  if (!is_trying_) return try_to_close();
  const SnapshotBook::Entry* entry = term_.snapshots.find(id_);
  if (entry == nullptr) {
    term_.outbox.note("snapshot_tried_again");
    obstacle_ = term_.snapshots.why_ended(id_);
    is_trying_ = false;
    next_try_ = term_.now() + kBetweenTries;
    return Progress::kWaiting;
  }
  if (entry->order.is_closed && term_.has_settled(id_)) {
    term_.snapshots.open(id_);
    term_.views.flush();
  }
  // Until then one may yet tire of waiting, and the caller is better served by another try.
  if (!entry->order.is_closed && have_all_reopened(*entry)) return Progress::kTaken;
  if (term_.now() < deadline_) return Progress::kWaiting;
  give_up();
  return Progress::kGivenUp;
}

// From here on the eviction of a primary ends the try, so the pages stay served until the cut.
SnapshotCutter::Progress SnapshotCutter::try_to_close() {
  const Table& table = term_.table;
  // Writers are not held up again for a shard that has yet to answer the last try.
  bool is_ready = term_.now() >= next_try_ && term_.has_settled(id_);
  for (const Region& region : regions_) {
    const bool is_lost = table.lost_by_region().contains(region.id);
    if (!is_lost && !table.merging_by_region().contains(region.id)) continue;
    obstacle_ = fmt::format("pages of {} are {}", region.name, is_lost ? "lost" : "unavailable");
    if (is_lost) return Progress::kGivenUp;
    is_ready = false;
  }
  if (term_.now() >= deadline_) return Progress::kGivenUp;
  if (!is_ready) return Progress::kWaiting;
  // This changes nothing but the index, by which the shards' reports show that they have heard.
  term_.record(table.regions().at(regions_.front().id));
  id_ = table.totals().index;
  is_trying_ = true;
  term_.snapshots.close(id_, regions_);
  return Progress::kWaiting;
}

bool SnapshotCutter::have_all_reopened(const SnapshotBook::Entry& entry) const {
  return std::ranges::all_of(term_.table.shards(), [&](const auto& listed) {
    return listed.second.evicted() || entry.pre_images.contains(listed.first);
  });
}

}  // namespace pagepool::directory
