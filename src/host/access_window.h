#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "base/time.h"

namespace pagepool {

/// Limits the attempts that await an answer on one link, once some have timed out there.
///
/// A call that times out frees its place, but the node still has to work through it. Without a limit, an
/// overloaded node ends up answering only calls that have already ended. Where even one attempt from each
/// host is too much, the limit goes below one: after each attempt the link rests for a multiple of the time
/// that the attempt queued. So a host that met no queue comes back at once, and the node is never left idle.
class AccessWindow {
 public:
  [[nodiscard]] bool is_full(Instant now) const { return awaited_ >= limit_ || now < resting_until_; }
  [[nodiscard]] uint32_t awaited() const { return awaited_; }

  void on_sent() { ++awaited_; }
  /// An answer has come too late, which shows that the node is working through a queue. Other messages do
  /// not: a node whose backup has stalled goes on renewing leases and refusing reads.
  void on_heard(Instant now) {
    heard_ = true;
    if (stranded_ != kNever) rest_after(now - std::exchange(stranded_, kNever), now);
  }

  /// `span` is the time that the call was given. The limit steers the node's queue well short of it: waiting
  /// for the next timeout would waste a whole queue of work each time.
  void on_answered(Instant sent, Duration span, Instant now) {
    shortest_ = std::min(shortest_, now - sent);
    timed_out_ = false;
    if (limit_ != kUnlimited) {
      // The rest of the delay is the path's, and sending less would not shorten it.
      const Duration queued = now - sent - shortest_;
      if (rests_ > 0) {
        // Slow answers shorten the rest too. The queue may be that of hosts which have never timed out and so
        // have no limit, and resting would only starve this one.
        if (queued < span / 8 || ++slow_answers_ % kSlowAnswersInStep == 0) --rests_;
      } else if (queued > span / 4) {
        halve(sent, now);
      } else if (queued < span / 16 || sent >= std::max(grown_at_, halved_at_)) {
        grow(now);
      }
      rest_after(queued, now);
    }
    --awaited_;
  }

  /// `overdue` if the attempt waited long enough to be a sign of overload.
  void on_given_up(bool overdue, Instant sent, Instant now) {
    if (overdue) {
      // A node that says nothing has stalled or is cut off, and a long rest would only outlast that.
      // And one timeout among answers is bad luck, for which a host must not fall behind the others.
      const bool again = std::exchange(timed_out_, true);
      if (std::exchange(heard_, false) && again && limit_ == 1 && sent >= halved_at_) rests_ = kMostRests;
      halve(sent, now);
      // The attempt is still in the node's queue, so the next would only add to it.
      if (rests_ > 0) {
        stranded_ = sent;
        resting_until_ = now + kLongestRest;
      }
    }
    --awaited_;
  }

  /// Lifts the limit, because something other than load explains the timeouts so far.
  void reopen(Instant now) {
    limit_ = kUnlimited;
    rests_ = 0;
    stranded_ = kNever;
    resting_until_ = halved_at_ = now;
  }

 private:
  static constexpr uint32_t kAmple = 1024;
  static constexpr uint32_t kUnlimited = UINT32_MAX;
  static constexpr uint32_t kMostRests = 8;
  static constexpr uint32_t kSlowAnswersInStep = 8;
  static constexpr Duration kLongestRest = 500ms;

  /// Attempts that were under way together count as one sign of overload.
  void halve(Instant sent, Instant now) {
    if (sent < halved_at_) return;
    limit_ = std::max(std::min(limit_, awaited_) / 2, 1U);
    halved_at_ = now;
  }

  void grow(Instant now) {
    grown_at_ = now;
    if (++limit_ > kAmple) limit_ = kUnlimited;
  }

  void rest_after(Duration queued, Instant now) {
    resting_until_ = now + std::min(queued * rests_, kLongestRest);
  }

  uint32_t awaited_ = 0;
  uint32_t limit_ = kUnlimited;
  uint32_t rests_ = 0;  ///< How many times as long as an attempt has queued the link then rests.
  uint32_t slow_answers_ = 0;
  bool timed_out_ = false;  ///< Since the last answer.
  bool heard_ = false;      ///< Since the last timeout.
  Duration shortest_ = Duration::max();
  Instant halved_at_ = Instant::min();
  Instant grown_at_ = Instant::min();
  Instant stranded_ = kNever;  ///< When an attempt was sent whose late answer will begin the rest.
  Instant resting_until_ = Instant::min();
};

}  // namespace pagepool
