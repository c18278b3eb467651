#include "agent/shard_clocks.h"

#include <algorithm>

namespace pagepool::agent {
namespace {

// Together they reach back past the stamp of any lease that is still running.
constexpr int kReadingsInLease = 6;
constexpr size_t kMostReadings = 10;

}  // namespace

void ShardClocks::observe(ShardId shard, Instant there, Instant now) {
  std::vector<Reading>& readings = readings_[shard];
  if (!readings.empty()) {
    const Duration passed = std::max(there - readings.back().there, now - readings.back().here);
    if (passed < settings_.host_lease / kReadingsInLease) return;
  }
  while (readings.size() >= kMostReadings) readings.erase(readings.begin());
  readings.push_back({there, now, mark()});
}

void ShardClocks::borrow(ShardId shard, Instant there, ShardId lender, Instant lenders) {
  std::vector<Reading> readings = readings_[lender];
  std::vector<Reading>& own = readings_[shard];
  std::erase_if(readings, [&](const Reading& lent) { return !own.empty() && lent.order >= own[0].order; });
  // What is left of a lease on the one clock is then timed on the other.
  for (Reading& reading : readings)
    reading.there += there - lenders - settings_.drift_over(settings_.host_lease);
  own.insert(own.begin(), readings.begin(), readings.end());
}

std::optional<Instant> ShardClocks::end_at(ShardId shard, const GuestLease& lease) const {
  const auto found = readings_.find(shard);
  if (found == readings_.end()) return std::nullopt;
  std::optional<Instant> latest;
  // Each gives a safe answer. One that was long on its way gives a poor one, so all are tried.
  for (const Reading& reading : found->second) {
    if (reading.order > lease.basis) break;
    const Duration span = lease.end - reading.here;
    const Duration until_asked = std::max(span - settings_.host_lease, Duration{});
    const Instant end = reading.there + span - settings_.drift_over(until_asked);
    latest = std::max(latest.value_or(end), end);
  }
  return latest;
}

}  // namespace pagepool::agent
