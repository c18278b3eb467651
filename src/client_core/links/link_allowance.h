#pragma once

#include <absl/container/btree_set.h>

#include <algorithm>
#include <cstdint>

#include "protocol/client_messages.h"

namespace pagepool {

/// Keeps the attempts on one link within what its shard allows, and tells the shard how long they take.
/// It decides nothing itself: one link's delays cannot tell a queue from a slow path or a stall.
class LinkAllowance {
 public:
  /// What the caller keeps for an attempt until it ends.
  struct Ticket {
    Instant sent{};
    Allowance used{};  ///< With this attempt.
  };

  [[nodiscard]] bool is_used_up(Instant now) const { return awaited() >= limit_ || now < paused_until_; }
  /// An attempt that has been given up still counts, because the shard still has to work through it.
  [[nodiscard]] uint32_t awaited() const { return live_ + static_cast<uint32_t>(given_up_.size()); }

  /// Whether the shard has answered something that was sent later. The attempt has then had its turn.
  [[nodiscard]] bool has_passed(const Ticket& ticket) const { return ticket.sent < read_to_; }

  /// The shard has said this in a welcome, a renewal or an answer, however late.
  void set(Allowance allowance) {
    allowance_ = raw(allowance);
    // A fraction is carried over, so that an allowance of 1.5 is one attempt and then two.
    const uint64_t parts = uint64_t{allowance_} + remainder_;
    remainder_ = parts % kPartsOfAttempt;
    limit_ = allowance == kNoLimit ? UINT32_MAX : std::max<uint32_t>(parts / kPartsOfAttempt, 1);
    plan_pause();
  }

  /// Counts the attempt, and adds the link's figures to it.
  [[nodiscard]] Ticket on_sending(Access& access) {
    ++live_;
    access.shortest_us = shortest_ == Duration::max() ? 0 : microseconds(shortest_);
    access.queued_us = microseconds(round_trip_) - std::min(microseconds(round_trip_), access.shortest_us);
    access.used = used_;
    return {access.sent, Allowance{is_fraction() ? allowance_ : awaited() * kPartsOfAttempt}};
  }

  void on_answered(const Ticket& ticket, Instant now) {
    --live_;
    read_to_ = std::max(read_to_, ticket.sent);
    shortest_ = std::min(shortest_, now - ticket.sent);
    time(ticket, now);
  }

  void on_given_up(const Ticket& ticket) {
    --live_;
    given_up_.emplace(ticket.sent, ticket.used);
  }

  /// It is taken for the answer to the oldest attempt that was given up.
  void on_late_answer(Instant now) {
    if (given_up_.empty()) return;
    time({given_up_.begin()->first, given_up_.begin()->second}, now);
    given_up_.erase(given_up_.begin());
  }

  /// The shard has read all that was sent before `asked`. What it has not answered waits for something else
  /// than its turn, and a write that was sent again is answered only once.
  void on_caught_up(Instant asked) {
    read_to_ = std::max(read_to_, asked);
    given_up_.erase(given_up_.begin(), given_up_.lower_bound({asked, {}}));
  }

 private:
  /// A client hears little while it pauses, and must notice within a second that a load has gone.
  static constexpr Duration kLongestPause = 500ms;
  /// A longer queue is one that the shard is already removing, and a pause in proportion would outlast it.
  static constexpr Duration kUsualQueue = 20ms;
  static constexpr uint64_t kScatter = 0x9e3779b97f4a7c15;

  [[nodiscard]] static uint32_t microseconds(Duration span) {
    return static_cast<uint32_t>(std::min<Duration>(span, 1min) / 1us);
  }
  [[nodiscard]] bool is_fraction() const {
    return allowance_ != raw(kNoLimit) && allowance_ < kPartsOfAttempt;
  }

  void time(const Ticket& ticket, Instant now) {
    round_trip_ = now - ticket.sent;
    used_ = ticket.used;
    answered_ = now;
    plan_pause();
  }

  /// With a quarter of an attempt, the link has one under way for a quarter of the time.
  void plan_pause() {
    paused_until_ = Instant::min();
    if (!is_fraction()) return;
    const Duration queued = round_trip_ - std::min(shortest_, round_trip_);
    const Duration usual = std::min(round_trip_ - queued + std::min(queued, kUsualQueue), kLongestPause);
    const Duration pause = usual * (kPartsOfAttempt - allowance_) / allowance_;
    // From a quarter of that to seven quarters, or links that were held back together would come back
    // together.
    const auto chance =
        static_cast<int64_t>(static_cast<uint64_t>(answered_.time_since_epoch() / 1ns) * kScatter >> 56U);
    paused_until_ = answered_ + std::min(pause, kLongestPause) * (128 + 3 * chance) / 512;
  }

  uint32_t allowance_ = raw(kNoLimit);
  uint32_t remainder_ = 0;
  uint32_t limit_ = UINT32_MAX;
  uint32_t live_ = 0;
  absl::btree_multiset<std::pair<Instant, Allowance>> given_up_;  ///< Their tickets.
  Duration shortest_ = Duration::max();
  Instant paused_until_ = Instant::min();
  Instant read_to_ = Instant::min();
  // The latest attempt to be answered.
  Duration round_trip_{};
  Allowance used_{};
  Instant answered_ = Instant::min();
};

}  // namespace pagepool
