#include "directory/serving/region_closer.h"

namespace pagepool::directory {
namespace {

/// In multiples of Settings::grace(): twice what the slowest eviction takes.
constexpr int kPatience = 8;

}  // namespace

RegionCloser::RegionCloser(Term& term, CachePermits& caches, Region region, bool to_seal, Instant asked)
    : term_(term),
      caches_(caches),
      region_(std::move(region)),
      deadline_(std::max(asked + kPatience * term.settings.grace(), term.now() + term.settings.grace()) +
                2 * term.longest().read_lease) {
  term_.views.set_closed_region(region_.id, to_seal);
  if (term_.table.regions().at(region_.id).sealed)
    deadline_ = std::max(deadline_, caches_.recall(region_.id) + term.settings.heartbeat);
  // This changes nothing but the index, by which the shards' reports show that they have heard.
  term_.record(term_.table.regions().at(region_.id));
  index_ = term_.table.totals().index;
}

bool RegionCloser::is_closed() {
  term_.watch.on_waiting();
  const Table& table = term_.table;
  if (std::exchange(shard_changes_, term_.shard_changes()) != term_.shard_changes())
    shards_changed_ = term_.now();
  if (!term_.has_settled(index_)) return false;
  if (!caches_.is_recalled()) return false;
  if (!table.merging_by_region().contains(region_.id) && !table.lost_by_region().contains(region_.id))
    return true;
  // A shard that has just died or rejoined may have granted a read lease to one that is still cut off.
  const Duration lease = term_.longest().read_lease;
  if (term_.now() < shards_changed_ + lease + term_.settings.drift_over(lease)) return false;
  return !awaits_evicted_shards();
}

void RegionCloser::end() {
  term_.views.set_closed_region(0);
  caches_.end_recall();
}

// Until a merge has its sources, its evicted replicas may be serving without knowing that they are evicted.
bool RegionCloser::awaits_evicted_shards() const {
  bool awaits = false;
  term_.table.for_each_damaged([&](Range range, const Placement& run) {
    awaits = awaits || (region_of(range.first) == region_.id && run.awaits_sources());
  });
  return awaits;
}

}  // namespace pagepool::directory
