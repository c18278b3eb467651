#include "client_core/links/server_window.h"

namespace pagepool {
namespace {

/// The queue that a window aims at. It leaves a call of 100 ms time for its two servers and a second attempt.
constexpr Duration kTargetQueue = 20ms;
/// The limit grows to no more than so many times what is used.
constexpr double kHeadroom = 4;
constexpr double kLeastLimit = 1.0 / 32;
/// Near the target the limit grows by this much in a round trip. Far below it, it doubles.
constexpr double kSlowStep = 0.1;
/// The limit ends so long after its last cut.
constexpr Duration kCalm = 10s;
/// Under load every port has some queue, so only a delay in this range passes for the machine's own link's.
constexpr Duration kLeastCommonDelay = 15ms;
constexpr Duration kMostCommonDelay = 50ms;
/// They take a minute. A delay that outlasts them is no queue of ours, but a route that has become longer.
constexpr uint32_t kMostCutsInVain = 100;

}  // namespace

Instant ServerWindow::opens() const {
  if (under_way_ >= limit_) return cut_ + kCalm;
  return limit_ < 1 ? paused_until_ : Instant::min();
}

// The shortest round trip is a read's or a renewal's, and a write takes two.
Duration ServerWindow::target() const { return kTargetQueue + 2 * shortest_ + common_; }

void ServerWindow::set_common_delay(Duration delay) {
  common_ = delay < kLeastCommonDelay ? Duration{} : std::min(delay, kMostCommonDelay);
}

void ServerWindow::on_answered(Instant sent, Instant now) {
  on_round_trip(sent, now);
  end_attempt(now);
}

void ServerWindow::on_overdue(Instant sent, Instant now) {
  if (now - sent > shortest_ + target()) on_round_trip(sent, now);  // It would have taken longer still.
  end_attempt(now);
}

void ServerWindow::on_round_trip(Instant sent, Instant now) {
  shortest_ = std::min(shortest_, now - sent);
  queued_.at(samples_++ % queued_.size()) = now - sent - shortest_;
  if (queue() <= target()) return grow();
  if (sent <= cut_) return;  // It met the queue that the last cut was for.
  cut(now);
  if (limit_ > kLeastLimit || ++cuts_in_vain_ < kMostCutsInVain) return;
  shortest_ += queue();
  queued_ = {};
}

void ServerWindow::grow() {
  cuts_in_vain_ = 0;
  const double step = queue() <= common_ + (target() - common_) / 4 ? 1 : kSlowStep / std::max(limit_, 1.0);
  const double most = std::max(limit_, kHeadroom * std::max(under_way_, 1U));
  limit_ = std::min(limit_ + step * std::min(limit_, 1.0), most);
}

void ServerWindow::cut(Instant now) {
  const double used = std::max(under_way_, 1U);
  const double before = now < cut_ + kCalm ? std::min(limit_, used) : used;
  const double share = std::max(0.5, 1.0 * target() / queue());
  limit_ = std::max(before * share, kLeastLimit);
  cut_ = now;
}

// With a quarter of an attempt, one is under way for a quarter of the time.
void ServerWindow::end_attempt(Instant now) {
  --under_way_;
  if (limit_ >= 1 || now >= cut_ + kCalm) return;
  const auto pause = std::chrono::duration_cast<Duration>(kTargetQueue * (1 / limit_ - 1));
  // From half of that to three halves, or machines that were held back together would come back together.
  constexpr int64_t kChances = 256;
  paused_until_ = now + pause / 2 + pause * (now.time_since_epoch() / 1us % kChances) / kChances;
}

}  // namespace pagepool
