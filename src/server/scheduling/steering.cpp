#include "server/scheduling/steering.h"

#include <algorithm>

namespace pagepool {
namespace {

constexpr double kShare = 0.8;
constexpr double kCut = 0.85;
constexpr double kFirstGrowth = 1.15;
constexpr double kGrowth = 1.002;
constexpr double kMostLead = 2;
constexpr double kLeastLevel = 256;
constexpr Duration kBreak = 1s;

}  // namespace

double Steering::pace(Direction /*direction*/, double foreground) const {
  return (last_.serving || last_.trial ? kShare : 1) * (level_ - foreground);
}

// The highest throughput serves only the floors.
void Steering::on_round(const Round& round) {
  const double carried = std::min(last_.throughput, round.throughput);
  if (round.end - last_.end > kBreak) {
    level_ = kFirstLevel;
    climbing_ = true;
  }
  shown_ = edge_ = std::max(edge_, carried);
  backing_off_ = round.queued && last_.queued;
  if (backing_off_ && (round.serving || round.trial)) {
    level_ = std::max(level_ * kCut, kLeastLevel);
    climbing_ = false;
  } else if (!round.queued && round.held_back) {
    const double grown = std::max(level_, round.foreground) * (climbing_ ? kFirstGrowth : kGrowth);
    level_ = std::min(grown, std::max(kFirstLevel, kMostLead * carried));
  }
  last_ = round;
}

}  // namespace pagepool
