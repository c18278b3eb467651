#include "server/scheduling/steering.h"

#include <algorithm>
#include <array>
#include <utility>

namespace pagepool {
namespace {

/// Accesses arrive at random, so they queue behind each other well before a link is full.
constexpr double kServingShare = 0.65;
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
constexpr int kRoundsToConfirm = 4;
/// A search's result is forgotten after one or two of these, so that a link which has become slower is
/// noticed.
constexpr Duration kMemory = 15s;
/// After so long without copies, the link may have been changed.
constexpr Duration kBreak = 1s;

double share_in(const Steering::Round& round) {
  return round.trial || round.serving ? kServingShare : kIdleShare;
}

}  // namespace

bool Steering::is_confirming(const Round& round) const {
  return searching_ && round.serving && capacity() < trusted_ * (1 - kAgreement);
}

void Steering::start_afresh(Instant now) {
  const double trusted = trusted_;
  *this = {};
  trusted_ = trusted;
  pushed_ = now;  // The pace is about to rise, so rounds must be short.
}

void Steering::on_round(const Round& round) {
  const bool failed_trial = last_.trial && !round.trial && !trusts_a_capacity();
  if (failed_trial || (trusts_a_capacity() && round.end - last_.end > kBreak)) start_afresh(round.end);
  // A busy machine often fakes a queue for one round.
  const bool queued = round.queued && last_.queued;
  const bool stalled = round.stalled && last_.stalled;
  if (round.paced) pushed_ = round.end;
  if (searching_) reached_ = std::max(reached_, std::min(round.throughput, last_.throughput));

  const bool calm =
      is_confirming(round) && allowed_ >= trusted_ * kServingShare && round.paced && !round.queued;
  calm_rounds_ = calm ? calm_rounds_ + 1 : 0;
  if (calm_rounds_ == kRoundsToConfirm) {
    keep_result(trusted_, kRests[1], round.end);
  } else if (searching_ && (queued || stalled)) {
    end_search(round);
  }
  if (round.paced && !round.queued && round.end >= next_search_) searching_ = true;
  last_ = round;
  change_pace(round, queued);
}

void Steering::change_pace(const Round& round, bool queued) {
  const double usual = std::max(capacity() * share_in(round), kFirstPace / (round.trial ? 2 : 16));
  if (queued && (round.serving || round.trial)) {
    allowed_ = std::max(std::min(allowed_, capacity()) * kCut, usual / (round.trial ? 1 : 8));
    backing_off_ = true;
    last_.queued = false;  // The next round still has the rest of this queue.
    next_search_ = std::min(next_search_, round.end + kRests[1]);
  } else if (!round.queued && (round.paced || backing_off_)) {
    const bool quickly = !round.serving || (is_confirming(round) && !backing_off_);
    allowed_ =
        std::max(allowed_, backing_off_ ? 0 : round.foreground) * (quickly ? kQuickGrowth : kCarefulGrowth);
  }
  if (allowed_ >= usual) backing_off_ = false;
  if (!searching_) allowed_ = std::min(allowed_, usual);
  if (is_confirming(round)) allowed_ = std::min(allowed_, trusted_ * kServingShare);
}

// A result counts as agreeing only if this server's own pace, and not another's, had been holding copies
// back.
void Steering::end_search(const Round& round) {
  const bool agrees = reached_ > capacity() * (1 - kAgreement) && reached_ <= capacity() * (1 + kAgreement) &&
                      round.end - pushed_ < kPushing;
  if (agrees) agreements_ = std::min(agreements_ + 1, kAgreementsForTrust);
  if (reached_ > capacity() * (1 + kAgreement)) agreements_ = 0;
  keep_result(reached_, round.trial ? Duration{} : kRests.at(agrees ? agreements_ : 0), round.end);
  if (agrees && agreements_ == kAgreementsForTrust) trusted_ = capacity();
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
