#pragma once

#include <algorithm>

#include "protocol/client_messages.h"

namespace pagepool {

/// How long accesses may queue, unless their calls are short. It is longer than a thread commonly waits for a
/// core, and far shorter than the silence that makes a server suspect.
inline constexpr Duration kTargetQueue = 10ms;

/// Decides how many attempts each machine may have at this shard, so that they never queue for long.
///
/// An access may queue at the server's port, in a socket, or for the backup, and the shard sees none of that.
/// So each one says how long the last on its link took. A queue here delays the accesses of every machine,
/// and lasts, while a slow path or a stall does not. Only such a *standing queue* cuts the allowance.
///
/// Copies are paced apart from this and lengthen the same queue, so accesses get what their floors leave.
class Admission {
 public:
  /// Enough for a burst to begin with.
  static constexpr double kFirstAttempts = 8;
  /// All links may begin at once, and heartbeats then wait behind their answers. So many links share this.
  static constexpr double kFirstAttemptsOfAll = 512;

  /// What one link has shown that it needs, and could use without a queue. So machines that begin together do
  /// not each get what one had alone.
  struct Need {
    double attempts = 0;
  };

  /// False if the access could not be answered in time, and is best refused at once.
  [[nodiscard]] bool admits(const Access& access, Need& need, Instant now);
  /// At each welcome and renewal, so that what is no longer used or no longer true is forgotten.
  void age(Need& need, size_t links, Instant now);
  [[nodiscard]] Allowance allowance_for(const Need& need) const {
    return Allowance{static_cast<uint32_t>(std::min(attempts_, std::max(first_attempts_, need.attempts)) *
                                           kPartsOfAttempt)};
  }

 private:
  /// What the accesses of one round said. Times are sums, in microseconds.
  struct Round {
    Instant began{};
    Instant ends{};
    uint64_t accesses = 0;
    uint64_t slow = 0;   ///< Those that queued for longer than their target.
    uint64_t quick = 0;  ///< Those that queued for a small part of it.
    uint64_t shortest_us = 0;
    uint64_t queued_us = 0;
    uint64_t target_us = 0;
    uint64_t bearable_us = 0;  ///< The target below one attempt for each link.
    uint64_t used = 0;
    uint32_t most_used = 0;
    uint32_t least_shortest_us = UINT32_MAX;
    uint64_t least_round_trip_us = UINT64_MAX;

    void add_unseen_queue();
    [[nodiscard]] uint32_t mean_queued_us() const { return static_cast<uint32_t>(queued_us / accesses); }
    [[nodiscard]] Duration round_trip() const {
      return std::chrono::microseconds((shortest_us + queued_us) / accesses);
    }
    /// The target below a few attempts for each link.
    [[nodiscard]] uint64_t tolerable_us() const { return std::min(2 * target_us, bearable_us); }
    /// The share of the attempts under way that would have queued for `aim_us`.
    [[nodiscard]] double share_for(uint64_t aim_us) const {
      return static_cast<double>(shortest_us + aim_us) / static_cast<double>(shortest_us + queued_us);
    }
  };

  void end_round(Instant now);
  void cut(Instant now);
  void grow(double factor, double headroom, Instant now);
  void allow(double attempts);

  double attempts_ = kMostAwaited;  ///< The most for any link.
  double first_attempts_ = kFirstAttempts;
  Round round_;
  bool was_slow_ = false;     ///< The last round.
  uint32_t standing_us_ = 0;  ///< The standing queue, or zero.
  uint32_t usual_us_ = 0;     ///< The delay that stays when next to nothing is under way.
  Instant next_growth_{};
  Instant last_cut_ = Instant::min();
};

}  // namespace pagepool
