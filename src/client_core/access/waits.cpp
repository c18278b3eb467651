#include "client_core/access/waits.h"

#include "client_core/common/pacing.h"
#include "protocol/levels.h"

namespace pagepool {
namespace {

constexpr Duration kLongestWaitForAgent = 100ms;
/// The shard that refused may be cut off from the directory, and never hear of the change.
constexpr Duration kLongestWaitForChange = 1s;

}  // namespace

void Waits::pause_for(Slot slot, Duration length, Instant now) {
  Flight& flight = flights_[slot];
  flight.state = Flight::State::kPaused;
  flight.place = 0;  // Or what is refused again and again would keep the front of the line for ever.
  // On a grid, so that one sweep serves many.
  const Instant end = now + length - now.time_since_epoch() % 250us;
  flight.backoff.pause_until(end);
  flights_.set_due(slot, std::min(end, flight.deadline));
}

void Waits::keep_backoff(Slot slot, Instant now) {
  const Flight& flight = flights_[slot];
  if (flight.state == Flight::State::kQueued) return;
  backoffs_.keep({flight.key, flight.writes()}, {flight.backoff, flight.failure}, now);
}

bool Waits::inherit(Slot slot, Instant now) {
  Flight& flight = flights_[slot];
  const std::optional<Unfinished> last = backoffs_.take({flight.key, flight.writes()}, now);
  if (!last) return false;
  flight.backoff = last->backoff;
  const Instant resumes = flight.backoff.on_repeated();
  if (resumes <= now) return false;
  flight.failure = last->failure;
  pause_for(slot, resumes - now, now);
  return true;
}

void Waits::pause(Slot slot, Instant now) { pause_for(slot, flights_[slot].backoff.take_pause(), now); }

void Waits::pause_after_refusal(Slot slot, Instant now) {
  Flight& flight = flights_[slot];
  const Duration spent = now - flight.attempt.ticket.sent;
  pause_for(slot, flight.backoff.take_growing_pause(spent, flight.deadline - now), now);
}

void Waits::await_change(Slot slot, Instant now) { pause_for(slot, kLongestWaitForChange, now); }

// In line and with no timer, because a batch may be far larger than what its links can hold.
void Waits::wait_for_room(Slot slot, ShardId shard, Instant now) {
  Flight& flight = flights_[slot];
  flight.state = Flight::State::kWaiting;
  flight.due = flight.deadline;
  if (slot >= places_.size()) places_.resize(slot + 1);
  if (flight.place == 0) flight.place = kept_.take(flight.key, now).value_or(flights_.next_tag(slot));
  places_[slot] = {shard, flight.place, slot};
  lines_.insert(places_[slot]);
}

// In line, or a program that makes a new call for each answer would always take the place first.
bool Waits::wait_for_allowance(Slot slot, ShardId shard, Instant now) {
  wait_for_room(slot, shard, now);
  if (flights_[slot].doubt) return true;  // Ending it early would not spare it the doubt.
  const Instant end = flights_[slot].backoff.hold(now, flights_[slot].deadline);
  if (now >= end) return false;
  flights_.set_due(slot, end);
  return true;
}

// The agent has held the attempt for half of its time, or is too full to hold it. Each try costs it as much
// as an access, so the waits double.
bool Waits::wait_for_agent(Slot slot, Instant now) {
  const Flight& flight = flights_[slot];
  if (!flight.doubt && now >= flight.submitted + flight.span() / 2) return false;
  const Duration length = std::min(flight.attempt.ticket.sent - flight.submitted, kLongestWaitForAgent);
  flights_.set_due(slot, std::min(next_beat(now + length, Backoff::kUsualPause, 0), flight.deadline));
  return true;
}

void Waits::leave_line(Slot slot) {
  lines_.erase(places_[slot]);
  flights_[slot].state = Flight::State::kPaused;
}

bool Waits::admit_from_lines(Instant now, absl::FunctionRef<void(Slot)> attempt) {
  Slot attempts = 0;
  for (auto first = lines_.begin(); first != lines_.end();) {
    const auto [shard, place, slot] = *first;
    const ShardLink* link = routes_.shards.find(shard);
    if (link != nullptr && link->ready() && !routes_.may_send(*link, flights_[slot].writes(), now)) {
      first = lines_.upper_bound({shard, UINT64_MAX, kNoSlot});
      continue;
    }
    if (++attempts > kAttemptsInTurn) return false;
    attempt(slot);
    first = lines_.upper_bound({shard, place, slot});
  }
  return true;
}

}  // namespace pagepool
