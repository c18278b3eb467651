#pragma once

#include <array>
#include <deque>
#include <mutex>

#include "protocol/bottleneck.h"
#include "protocol/peer_messages.h"
#include "server/scheduling/delay_gauge.h"
#include "server/scheduling/steering.h"
#include "server/scheduling/time_account.h"
#include "server/scheduling/traffic.h"

namespace pagepool {

enum class Direction : uint8_t { kIn, kOut };

/// The one scheduler of a server's copies: moves, fills, merges and mends, in both directions, on all shards.
///
/// The shards share the server's port, so they share this object, from their own threads. It divides the time
/// of each direction into slots of a few pages, spaced so that copies take what Steering allows and the
/// foreground leaves. A sender spends a slot to ask for credit, and a receiver spends one to give it. The
/// credit that is outstanding is bounded too, so however many servers send to this one, they cannot fill its
/// port's queue.
class CopyBudget {
 public:
  /// A shard's place in the line for one direction. Each shard has one, so they take slots in turn.
  struct Booking {
    Instant at{};  ///< When to call take() next.
    uint32_t pages = 0;
    Bottleneck cause{};  ///< Why it waits.
    Instant paid_to{};   ///< The shard's time that its copies have used up.

    void wait(Instant until, Bottleneck why) {
      at = until;
      cause = why;
    }
  };

  /// For one shard, for as long as the budget lasts.
  [[nodiscard]] Meter& add_meter();

  /// How many of `wanted` pages may go now. If none, call again at `booking.at`.
  /// Pages that are taken for kIn count as outstanding credit until they are settled.
  [[nodiscard]] uint32_t take(Direction direction, Priority priority, uint32_t wanted,
                              const TimeAccount& shard, Booking& booking, Instant now);
  /// Credit has been used, or has expired.
  void settle(uint32_t pages);

  /// The server is to measure its link as soon as there is another server.
  void plan_trial() {
    trial_due_ = true;
    steering_.prepare_for_trial();
  }
  /// False once the capacity is known, or the time for finding it is up. The first call starts that time.
  [[nodiscard]] bool continues_trial(Instant now);

  /// Whether the caller is to send a probe now. Shards ask at each turn while they copy.
  [[nodiscard]] bool claim_probe(Instant now);
  /// `wait` is that for the threads at both of its ends, by their accounts.
  void on_probe(Duration round_trip, Duration shortest, Duration wait);

  /// How many pages one transfer must have asked for in advance to keep up with the pace, or with `ceiling`
  /// pages a second unless that is zero. More would all go at once when a slow receiver speeds up.
  [[nodiscard]] uint32_t pages_ahead(Priority priority, uint64_t ceiling) const;
  [[nodiscard]] Duration credit_lifetime() const;

 private:
  static constexpr Duration kChunkTime = 200us;

  struct Lane {
    Instant free_at{};  ///< The start of the next slot.
    std::array<Instant, kPriorities> booked_until{};
    double foreground = 0;  ///< Pages a second, smoothed.
    Duration booked{};      ///< In this round.
  };
  struct Reading {
    Instant time{};
    Traffic<uint64_t> totals;
  };

  [[nodiscard]] std::unique_lock<std::mutex> lock() const;
  [[nodiscard]] Lane& lane_of(Direction direction) { return direction == Direction::kIn ? in_ : out_; }
  [[nodiscard]] bool is_in_trial() const { return trial_due_ && trial_began_ != kNever; }
  [[nodiscard]] double floor_of(Priority priority) const;
  [[nodiscard]] double floor_on_threads(Priority priority) const;
  [[nodiscard]] bool is_serving(Instant now) const;
  [[nodiscard]] Duration lateness() const;
  [[nodiscard]] double pace_of(const Lane& lane, Priority priority) const;
  [[nodiscard]] uint32_t window_of(const Lane& lane, Priority priority) const;
  [[nodiscard]] Duration chunk_time_of(Priority priority) const;
  [[nodiscard]] uint32_t chunk_pages(double pace, Duration length = kChunkTime) const;
  [[nodiscard]] uint32_t gentle_chunk_pages(double pace) const;
  [[nodiscard]] Duration tolerance() const;
  [[nodiscard]] Duration link_tolerance() const;
  [[nodiscard]] Duration shortest_round() const;
  [[nodiscard]] Duration round_length() const;
  void book(Lane& lane, Priority priority, uint32_t wanted, Booking& booking, Instant now);
  void measure_foreground(Instant now);
  void end_round_if_due(Instant now);
  [[nodiscard]] Traffic<double> rates_since(Reading& reading, Instant now) const;

  mutable std::mutex mutex_;
  std::deque<Meter> meters_;
  Lane in_;
  Lane out_;
  uint32_t outstanding_ = 0;
  double accesses_ = 0;  ///< A second, smoothed.
  Instant last_access_ = Instant::min();
  Instant next_probe_{};
  bool trial_due_ = false;
  Instant trial_began_ = kNever;
  DelayGauge gauge_;
  Steering steering_;

  Reading foreground_reading_;
  Reading round_reading_;  ///< At the start of this round.
  uint32_t slots_used_ = 0;
  uint32_t slots_lost_ = 0;  ///< To a full window.
};

}  // namespace pagepool
