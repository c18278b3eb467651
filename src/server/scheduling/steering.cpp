#include "server/scheduling/steering.h"

#include <algorithm>
#include <utility>

namespace pagepool {
namespace {

/// Accesses arrive at random, so they queue behind each other well before a link is full.
constexpr double kServingShare = 0.7;
/// With nobody to protect, the credit window is the limit and the link stays full.
constexpr double kIdleShare = 1.25;
constexpr double kIdleGrowth = 1.5;
constexpr double kServingGrowth = 1.15;
constexpr double kCut = 0.7;
/// Two searches agree if their results are within this share of each other.
constexpr double kAgreement = 0.1;
constexpr Duration kShortestRest = 200ms;
constexpr Duration kLongestRest = 10s;
constexpr int kRestGrowth = 25;
/// A search's result is forgotten after one or two of these, so that a link which has become slower is
/// noticed.
constexpr Duration kMemory = 15s;

}  // namespace

void Steering::on_round(const Round& round) {
  // A busy machine often fakes a queue for one round.
  const bool queued = round.queued && last_.queued;
  const bool stalled = round.stalled && last_.stalled;
  if (round.paced) pushed_ = round.end;
  if (searching_) reached_ = std::max(reached_, std::min(round.throughput, last_.throughput));
  if (searching_ && (queued || stalled)) end_search(round.end);
  if (round.paced && round.end >= next_search_) searching_ = true;
  last_ = round;

  const double usual = std::max(capacity() * (round.serving ? kServingShare : kIdleShare), kFirstPace / 16);
  if (queued && round.serving) {
    allowed_ = std::max(std::min(allowed_, capacity()) * kCut, usual / 8);
    backing_off_ = true;
    last_.queued = false;  // The next round still has the rest of this queue.
  } else if (!round.queued && (round.paced || backing_off_)) {
    allowed_ = std::max(allowed_, backing_off_ ? 0 : round.foreground) *
               (round.serving ? kServingGrowth : kIdleGrowth);
  }
  if (allowed_ >= usual) backing_off_ = false;
  if (!searching_) allowed_ = std::min(allowed_, usual);
}

// A result is trusted for long only if earlier ones agree, and if this server's own pace, and not another's,
// was what had been holding copies back.
void Steering::end_search(Instant now) {
  if (reached_ > capacity() * (1 + kAgreement)) {
    rest_ = kShortestRest;
  } else if (reached_ > capacity() * (1 - kAgreement) && now - pushed_ < kPushing) {
    rest_ = std::min(rest_ * kRestGrowth, kLongestRest);
  }
  if (now >= turnover_) {
    found_earlier_ = std::exchange(found_, 0);
    turnover_ = now + kMemory;
  }
  found_ = std::max(found_, std::exchange(reached_, 0));
  next_search_ = now + rest_;
  searching_ = false;
}

}  // namespace pagepool
