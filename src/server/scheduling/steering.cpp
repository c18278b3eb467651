#include "server/scheduling/steering.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>
#include <utility>

#include "base/check.h"

namespace pagepool {
namespace {

/// Accesses arrive at random, so they queue behind each other well before a link is full. Chunks leave as
/// their credit comes, which is in bunches, so the way out is never fuller than this.
constexpr double kLeastShare = 0.65;
/// Chunks come in as evenly as this server gives credit, and queue far less than accesses do.
constexpr double kMostShare = 0.89;
constexpr double kRoomForAccess = 1.55;
/// A round with a queue takes this much off the fill. So at most one in 200 has one, unless noise does it.
constexpr double kFillCut = 0.1;
constexpr double kFillGrowth = kFillCut / 200;

/// With nobody to protect, the window is the only limit on credit, and the link stays full.
constexpr double kIdleLead = 1.25;
/// Credit follows the pace, so late credit is made up for by a level this far ahead of the throughput.
constexpr double kMostLead = 2;
constexpr double kQuickGrowth = 1.5;
constexpr double kCarefulGrowth = 1.12;
constexpr double kCut = 0.7;
/// With nobody to protect, a queue shrinks so slowly that the link stays full.
constexpr double kIdleCut = 0.95;
constexpr double kLeastLevel = 256;

/// Two climbs end at the same edge if their peaks are within this share of each other.
constexpr double kAgreement = 0.12;
/// The rounds from one climb to the next, by how many have agreed.
constexpr std::array kRests{64, 256, 1024, 4096};
constexpr int kRestAfterNoise = 16;
constexpr int kDoubtsToLowerEdge = 3;
/// A doubt is forgotten after this many rounds without another.
constexpr int kRoundsOfDoubt = 64;
/// Another server's pace may hide this one's for a moment.
constexpr Duration kPushing = 50ms;
/// After so long without copies, the link may have been changed.
constexpr Duration kBreak = 1s;

double mean_throughput(const Steering::Round& earlier, const Steering::Round& later) {
  const double weight = seconds(later.length) / seconds(earlier.length + later.length);
  return std::lerp(earlier.throughput, later.throughput, weight);
}

/// Pages that a stall held up are counted just after it, so a rise is spread over the round before it too.
double kept_up(const Steering::Round& earlier, const Steering::Round& later) {
  return std::min(later.throughput, later.queued ? mean_throughput(earlier, later) : earlier.throughput);
}

bool protects(const Steering::Round& round) { return round.serving || round.trial; }

}  // namespace

double Steering::pace(Direction direction, double foreground) const {
  const bool in = direction == Direction::kIn;
  if (!protects(last_)) return std::max(level_, in ? kIdleLead * std::min(level_, edge_) : 0) - foreground;
  const double least = kLeastShare * level_ - foreground;
  const double most = kMostShare * level_ - kRoomForAccess * foreground;
  return in ? std::lerp(least, std::max(least, most), fill_) : least;
}

void Steering::on_round(const Round& round) {
  const bool after_break = round.end - last_.end > kBreak || (last_.trial && !round.trial);
  if (after_break && std::max(edge_, peak_) > 0) return resume(round);
  const double carried = kept_up(last_, round);
  peak_ = std::max(peak_, carried);
  shown_ = std::max(shown_, carried);
  if (round.held_back) pushed_ = round.end;
  adjust_fill(round);

  const double before = level_;
  if (!round.queued) {
    // A step back may have removed the queue, and a climb would then hover where it begins.
    saw_queue_ = saw_queue_ && last_.queued && climbing_ && protects(round);
    on_calm(round);
  } else if (std::exchange(saw_queue_, !saw_queue_)) {
    on_queue(round, mean_throughput(last_, round));
  } else if (level_ > edge_) {
    level_ /= kCarefulGrowth;  // A real queue outlasts this, but grows less.
  }
  unchanged_rounds_ = level_ == before && !round.queued ? unchanged_rounds_ + 1 : 0;
  if (!round.queued) was_settled_ = is_steady();
  last_ = round;
  POOL_CHECK(std::isfinite(level_) && level_ > 0, "copies would be paced at {}", level_);
}

void Steering::resume(const Round& round) {
  edge_ = std::max({edge_, std::exchange(peak_, 0), kLeastLevel});
  level_ = std::min(kFirstLevel, edge_ / kQuickGrowth);
  shown_ = 0;
  unchanged_rounds_ = doubts_ = 0;
  saw_queue_ = backing_off_ = climbing_ = was_settled_ = false;
  last_ = {.end = round.end, .serving = round.serving};
  next_climb_ = round.end + kRests.at(std::min(agreements_, 1)) * round.shortest;
}

// A lesser share cannot cure a delay that comes while the port carries less than that anyway.
void Steering::adjust_fill(const Round& round) {
  if (!round.serving || climbing_ || level_ < edge_) return;
  if (!round.queued) {
    fill_ = std::min(1.0, fill_ + kFillGrowth * seconds(round.length) / seconds(round.shortest));
  } else if (round.throughput > kLeastShare * edge_) {
    fill_ = std::max(0.0, fill_ - kFillCut);
  }
}

void Steering::on_calm(const Round& round) {
  const double most = std::max(edge_, peak_);
  const bool at_edge = level_ >= edge_;
  if (at_edge) backing_off_ = false;
  if (at_edge && round.held_back && (round.end >= next_climb_ || !round.serving)) climbing_ = true;
  if (round.held_back || backing_off_) {
    const bool quickly = !at_edge || (!protects(round) && peak_ >= edge_ * (1 + kAgreement));
    level_ =
        std::max(level_, backing_off_ ? 0 : round.foreground) * (quickly ? kQuickGrowth : kCarefulGrowth);
  }
  const double lead = std::max(std::max(most, round.throughput) * kMostLead, kFirstLevel);
  level_ = std::min(level_, climbing_ && at_edge ? lead : most);
}

void Steering::on_queue(const Round& round, double carried) {
  // If nothing has changed at this server, the queue says nothing of its edge unless it lasts or comes back.
  if (climbing_ || !was_settled_) judge_edge(round, carried);
  edge_ = std::max({edge_, std::exchange(peak_, 0), kLeastLevel});
  climbing_ = was_settled_ = false;
  backing_off_ = protects(round);
  level_ = protects(round) ? std::max(std::min(level_, edge_) * kCut, edge_ / 8)
                           : std::min(std::max(level_, carried), edge_ * kIdleCut);
}

void Steering::judge_edge(const Round& round, double carried) {
  const auto rest = [&](int rounds) {
    next_climb_ = round.end + (round.trial ? 0 : rounds) * round.shortest;
  };
  // A full port carries as much as it ever has. A stall or jitter leaves it idle.
  const bool is_full = !round.busy && carried >= std::max(edge_, peak_) * (1 - kAgreement);
  if (is_full || peak_ > edge_ || round.end > doubted_until_) doubts_ = 0;
  if (peak_ > edge_ * (1 + kAgreement)) {
    agreements_ = 0;
    return rest(is_full ? kRests[0] : kRestAfterNoise);
  }
  if (is_full && climbing_ && round.end - pushed_ < kPushing) {
    agreements_ = std::min(agreements_ + 1, static_cast<int>(kRests.size()) - 1);
    edge_ = peak_ = std::midpoint(edge_, peak_);
    return rest(kRests.at(agreements_));
  }
  if (climbing_) rest(kRestAfterNoise);
  if (is_full || round.busy) return;
  doubted_ = std::max(doubts_++ > 0 ? doubted_ : 0, peak_);
  doubted_until_ = round.end + kRoundsOfDoubt * round.shortest;
  if (doubts_ < kDoubtsToLowerEdge) return;
  edge_ = doubted_;
  agreements_ = doubts_ = 0;
  rest(kRestAfterNoise);
}

}  // namespace pagepool
