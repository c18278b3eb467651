#include "server/scheduling/time_account.h"

#include <utility>

namespace pagepool {
namespace {

/// The averages are over about this long.
constexpr Duration kMemory = 100ms;
/// A longer span is a pause, which says no more of the next one than this would.
constexpr Duration kLongestSpan = 10ms;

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
}

}  // namespace pagepool
