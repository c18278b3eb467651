#include "server/scheduling/steering.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <utility>

#include "server/scheduling/traffic.h"

namespace pagepool {
namespace {

/// Accesses arrive at random, so they queue behind each other well before a link is full.
constexpr double kServingShare = 0.65;
/// A port that takes in many copies has few accesses beside them, and credit spaces the copies evenly.
constexpr double kInwardShare = 0.85;
/// With nobody to protect, the credit window is the limit and the link stays full.
constexpr double kIdleShare = 1.25;
constexpr double kQuickGrowth = 1.5;
constexpr double kCarefulGrowth = 1.15;
constexpr double kCut = 0.7;
/// Two searches agree if their results are within this share of each other.
constexpr double kAgreement = 0.12;
/// The time until the next search, by how many have agreed.
constexpr std::array<Duration, 3> kRests{200ms, 10s, 60s};
constexpr int kAgreementsForTrust = 2;
constexpr int kRoundsToRecheck = 4;
/// A queue that outlasts any stall counts whatever the port carries, since others may be filling the link.
constexpr int kRoundsOfIdleQueue = 6;
/// Below the known capacity, a queue must last this long after the round in which it was first seen.
constexpr Duration kLongestJitter = 15ms;
/// A search's result is forgotten after one or two of these, so that a link which has become slower is
/// noticed.
constexpr Duration kMemory = 15s;
/// After so long without copies, the link may have been changed.
constexpr Duration kBreak = 1s;
/// A search takes longer on a slow link, so this many pages cross one before the next.
constexpr double kPagesBetweenSearches = 16'384;

Duration rest_after(const Steering::Round& round, int agreements, double capacity) {
  if (round.trial) return {};
  if (!round.serving) return kRests.at(agreements);
  const Duration crossing = time_for(kPagesBetweenSearches, std::max(capacity, 1.0));
  return std::max(kRests.at(agreements), std::min(crossing, kRests[1]));
}

/// Pages that a stall held up are counted just after it, so a rise is spread over the round before it too.
double kept_up(const Steering::Round& earlier, const Steering::Round& later) {
  const double weight = later.queued ? seconds(later.length) / seconds(earlier.length + later.length) : 0;
  return std::min(later.throughput, std::lerp(earlier.throughput, later.throughput, weight));
}

double share_in(const Steering::Round& round) {
  return round.trial || round.serving ? kServingShare : kIdleShare;
}

}  // namespace

double Steering::allowed_in() const {
  return last_.serving && !last_.trial ? allowed_ * (kInwardShare / kServingShare) : allowed_;
}

bool Steering::is_rechecking(const Round& round) const {
  return searching_ && round.serving && capacity() < known_ * (1 - kAgreement);
}

void Steering::start_afresh(Instant now) {
  // A trial's last search has no result, but the link did carry what it reached. That alone is no capacity,
  // since a slow thread may have been the limit.
  const double carried = last_.trial ? reached_ : 0;
  const double known = trusted_ || capacity() == 0 ? known_ : std::max(capacity(), carried);
  const bool trusted = trusted_;
  *this = {};
  known_ = known;
  carried_ = carried;
  trusted_ = trusted;
  allowed_ = known > 0 ? std::min(kFirstPace, known * kServingShare / kQuickGrowth) : kFirstPace;
  pushed_ = now;  // The pace is about to rise, so rounds must be short.
}

void Steering::on_round(const Round& round) {
  const bool failed_trial = last_.trial && !round.trial && !trusts_a_capacity();
  if (failed_trial || (known_ > 0 && round.end - last_.end > kBreak)) start_afresh(round.end);
  // A full port carries as much as it ever has. A stall looks like a queue too, but leaves the port idle.
  const bool carries = kept_up(last_, round) >= (searching_ ? reached_ : allowed_) * (1 - kAgreement);
  queued_rounds_ = round.queued ? queued_rounds_ + 1 : 0;
  // In a trial that shows only a slow thread, as when the server clears its memory on the same core.
  starved_rounds_ = round.starved && !round.trial ? starved_rounds_ + 1 : 0;
  if (std::max(queued_rounds_, starved_rounds_) <= 1) late_since_ = round.end;
  const bool may_be_jitter = is_rechecking(round) && round.end < late_since_ + kLongestJitter;
  const int enough = carries && !may_be_jitter ? 2 : kRoundsOfIdleQueue;
  const bool queued = queued_rounds_ >= enough;
  const bool starved = starved_rounds_ >= enough;
  if (round.paced) pushed_ = round.end;
  if (searching_) reached_ = std::max(reached_, kept_up(last_, round));

  const bool calm =
      is_rechecking(round) && allowed_ >= known_ * kServingShare && round.paced && !round.queued;
  calm_rounds_ = calm ? calm_rounds_ + 1 : 0;
  if (calm_rounds_ == kRoundsToRecheck) {
    keep_result(known_, rest_after(round, trusted_ ? 1 : 0, known_), round.end);
  } else if (searching_ && (queued || starved)) {
    end_search(round);
  }
  // Saturated threads pass for a queue until the gauge has learnt how long the wait for them is.
  const bool was_misled = round.blind && agreements_ == 0 && capacity() < carried_ * (1 - kAgreement);
  if (round.paced && !round.queued && (round.end >= next_search_ || was_misled)) searching_ = true;
  last_ = round;
  change_pace(round, queued);
}

void Steering::change_pace(const Round& round, bool queued) {
  const double usual = std::max(capacity() * share_in(round), kFirstPace / (round.trial ? 8 : 16));
  if (queued && (round.serving || round.trial)) {
    allowed_ = std::max(std::min(allowed_, capacity()) * kCut, usual / (round.trial ? 1 : 8));
    backing_off_ = true;
    queued_rounds_ = 0;  // The next round still has the rest of this queue.
    next_search_ = std::min(next_search_, round.end + kRests[1]);
  } else if (!round.queued && (round.paced || backing_off_)) {
    const bool quickly = !round.serving || (is_rechecking(round) && !backing_off_);
    allowed_ =
        std::max(allowed_, backing_off_ ? 0 : round.foreground) * (quickly ? kQuickGrowth : kCarefulGrowth);
  }
  if (allowed_ >= usual) backing_off_ = false;
  if (!searching_) allowed_ = std::min(allowed_, usual);
  const bool is_blind = round.blind && round.serving && known_ > 0;
  if (is_rechecking(round) || is_blind) allowed_ = std::min(allowed_, known_ * kServingShare);
  POOL_CHECK(std::isfinite(allowed_) && allowed_ > 0, "copies would be paced at {}", allowed_);
}

// A result counts as agreeing only if this server's own pace, and not another's, had been holding copies
// back.
void Steering::end_search(const Round& round) {
  const bool agrees = reached_ > capacity() * (1 - kAgreement) && reached_ <= capacity() * (1 + kAgreement) &&
                      round.end - pushed_ < kPushing;
  if (agrees) agreements_ = std::min(agreements_ + 1, kAgreementsForTrust);
  if (reached_ > capacity() * (1 + kAgreement)) agreements_ = 0;
  keep_result(reached_, rest_after(round, agrees ? agreements_ : 0, std::max(reached_, capacity())),
              round.end);
  if (!agrees || agreements_ < kAgreementsForTrust) return;
  known_ = capacity();
  trusted_ = true;
}

void Steering::keep_result(double found, Duration rest, Instant now) {
  if (now >= turnover_) {
    found_earlier_ = std::exchange(found_, 0);
    turnover_ = now + kMemory;
  }
  found_ = std::max(found_, found);
  reached_ = 0;
  next_search_ = now + rest;
  searching_ = false;
}

}  // namespace pagepool
