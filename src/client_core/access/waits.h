#pragma once

#include <absl/container/btree_set.h>
#include <absl/functional/function_ref.h>

#include <tuple>
#include <vector>

#include "client_core/access/flights.h"
#include "client_core/common/kept_places.h"
#include "client_core/routing/routes.h"

namespace pagepool {

/// A turn tries about this many accesses again, and leaves the rest until the links have been served.
inline constexpr Slot kAttemptsInTurn = 4096;

/// The ways in which an access waits for its next attempt: for a time, or in line for a link.
class Waits {
 public:
  Waits(const Routes& routes, Flights& flights) : routes_(routes), flights_(flights) {}

  void pause(Slot slot, Instant now);
  void pause_after_refusal(Slot slot, Instant now);
  /// After a refusal that stands. Whatever ends it is also a change of the routes.
  void await_change(Slot slot, Instant now);
  void wait_for_room(Slot slot, ShardId shard, Instant now);
  // These two return false if the access has too little time left for that, and should end.
  [[nodiscard]] bool wait_for_allowance(Slot slot, ShardId shard, Instant now);
  [[nodiscard]] bool wait_for_agent(Slot slot, Instant now);

  /// It has run out of time before its turn. The next call for its page is as old as it was.
  void keep_place(Slot slot, Instant now) {
    if (const Flight& flight = flights_[slot]; flight.place != 0) kept_.keep(flight.key, flight.place, now);
  }
  /// It has run out of time. The next call for its page goes on with its pauses.
  void keep_backoff(Slot slot, Instant now);
  /// Before a call's first attempt. True if it repeats one whose pause has yet to end, and now waits for
  /// that.
  [[nodiscard]] bool holds_repeat(Slot slot, Instant now) {
    return !backoffs_.empty() && flights_[slot].state == Flight::State::kQueued && inherit(slot, now);
  }
  /// The routes have changed, which ends every pause.
  void forget_backoffs() { backoffs_ = {}; }
  /// Takes it out of its line, if it is in one.
  void stop_waiting(Slot slot) {
    if (flights_[slot].state == Flight::State::kWaiting) leave_line(slot);
  }
  /// Calls `attempt` for those in line whose links have room. False if it left some of them for the next
  /// turn.
  [[nodiscard]] bool admit(Instant now, absl::FunctionRef<void(Slot)> attempt) {
    return lines_.empty() || admit_from_lines(now, attempt);
  }
  [[nodiscard]] Instant next_look(Instant now) const { return lines_.empty() ? kNever : now + kLookForRoom; }

 private:
  /// A shard, an access's place, and its slot.
  using Place = std::tuple<ShardId, uint64_t, Slot>;
  struct Unfinished {
    Backoff backoff;
    Status failure{};
  };

  [[nodiscard]] bool inherit(Slot slot, Instant now);
  void pause_for(Slot slot, Duration length, Instant now);
  void leave_line(Slot slot);
  [[nodiscard]] bool admit_from_lines(Instant now, absl::FunctionRef<void(Slot)> attempt);

  Routes routes_;
  Flights& flights_;
  absl::btree_set<Place> lines_;
  std::vector<Place> places_;  ///< By slot, for those that are kWaiting.
  KeptPlaces<PageKey> kept_;
  /// By page, and whether they wrote: a page that takes no writes may still be read.
  KeptPlaces<std::pair<PageKey, bool>, Unfinished> backoffs_;
};

}  // namespace pagepool
