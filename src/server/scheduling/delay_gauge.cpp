#include "server/scheduling/delay_gauge.h"

#include <algorithm>
#include <utility>

namespace pagepool {
namespace {

constexpr size_t kMostProbes = 256;
/// A delay that has lasted for one to two of these becomes the usual one.
constexpr Duration kMemory = 250ms;
/// Credit covers the wait for threads, and a shard that has more to store takes longer over a round. So a
/// longer wait counts as a queue, or the two would feed each other and shut accesses out.
constexpr Duration kLongestWait = 1ms;

}  // namespace

void DelayGauge::on_probe(Duration round_trip, Duration shortest, Duration wait) {
  if (delays_.size() < kMostProbes) delays_.push_back(round_trip - shortest);
  wait_ += (wait - wait_) / (shortest_ == Duration{} ? 1 : 16);
  shortest_ = shortest_ == Duration{} ? shortest : shortest_ + (shortest - shortest_) / 16;
}

Duration DelayGauge::thread_delay() const { return 2 * std::min(wait_, kLongestWait); }

Duration DelayGauge::covered_round_trip() const {
  return wait_ > kLongestWait ? std::min(round_trip(), shortest_ + thread_delay()) : round_trip();
}

bool DelayGauge::only_threads_are_full() const {
  return wait_ > kLongestWait / 2 && round_trip() <= longest_for_threads();
}

void DelayGauge::end_round(Instant now, bool yielding) {
  if (delays_.empty()) return;
  const auto quartile = delays_.begin() + static_cast<ptrdiff_t>(delays_.size() / 4);
  std::nth_element(delays_.begin(), quartile, delays_.end());
  earlier_delay_ = std::exchange(delay_, *quartile);
  delays_.clear();
  if (now >= turnover_ + kMemory) {
    least_ = earlier_least_ = delay_;  // Copies have just begun.
    turnover_ = now + kMemory;
  } else if (now >= turnover_) {
    if (yielding) earlier_least_ = std::exchange(least_, delay_);
    turnover_ = now + kMemory;
  }
  least_ = std::min(least_, delay_);
}

}  // namespace pagepool
