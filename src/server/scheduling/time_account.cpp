#include "server/scheduling/time_account.h"

#include <utility>

namespace pagepool {
namespace {

/// The averages are over about this long.
constexpr Duration kMemory = 100ms;
/// A longer span is a pause, which says no more of the next one than this would.
constexpr Duration kLongestSpan = 10ms;
/// A shard that is behind for this share of its time gives copies only their floor.
constexpr double kMostBehind = 0.5;

constexpr double kShardsPace = kMostChunkPages * (1s / kChunkWork);
/// In each direction, so a twentieth of the shard's time for both.
constexpr double kLeastElectivePace = 8'000;
constexpr double kMostElectivePace = 125'000;
/// Above this share of its time, a shard's accesses queue behind each other so often that p99 doubles.
constexpr double kMostLoad = 0.7;
/// Such a queue takes about this long to build up.
constexpr Duration kMemoryOfLoad = 4ms;

}  // namespace

void TimeAccount::on_turn(Instant due, Instant now) {
  const Instant last = std::min(std::exchange(last_turn_, now), now);
  // A message may ask for a turn by a time that is long past, but the shard was idle until it came.
  const Instant began =
      std::clamp(std::min(std::exchange(since_, kNever), due < last ? now : due), last, now);
  const Duration span = std::min(now - began, kLongestSpan);
  busy_ += span;
  const double kept = seconds(kMemory) / seconds(kMemory + (began - last) + span);
  const double weight = seconds(span) / seconds(kMemory);
  wait_ = (wait_ + weight * span / 2) * kept;
  behind_ = (behind_ + (span > kLeastQueue ? weight : 0)) * kept;
}

void TimeAccount::count_work(Duration worked, Instant now) {
  const double work = load_ * seconds(kMemoryOfLoad) + seconds(worked - std::exchange(worked_, worked));
  load_ = std::min(1.0, work / seconds(kMemoryOfLoad + std::max(now - counted_, Duration{})));
  counted_ = now;
}

double TimeAccount::elective_pace() const {
  return std::clamp((kMostLoad - load_) * 3 * kShardsPace, kLeastElectivePace, kMostElectivePace);
}

// While nothing waits, this is twice what the shard is thought to manage, so that it holds no quick one back.
double TimeAccount::copy_pace(double floor) const {
  return std::max(floor, 2 * (1 - behind_ / kMostBehind)) * kShardsPace;
}

}  // namespace pagepool
