// How an access waits, is tried again, and runs out of time.
#include "host/accesses.h"
#include "host/pacing.h"

namespace pagepool {
namespace {

constexpr Duration kLongestPause = 5ms;
/// An attempt that goes unanswered for this long is a sign of overload, whatever the program's timeout.
constexpr Duration kTellingWait = 25ms;
/// A backlog may drain, and a rest may end, without a word from the node.
constexpr Duration kLookForRoom = 1ms;
/// A turn tries about this many accesses again, and leaves the rest until the links have been served.
constexpr Slot kAttemptsInTurn = 4096;

}  // namespace

void Accesses::pause(Slot slot, Instant now) {
  Flight& flight = flights_[slot];
  const Duration length = std::min<Duration>(1ms * (1U << std::min(flight.pauses++, 3U)), kLongestPause);
  flight.state = Flight::State::kPaused;
  // On a grid, so that one sweep serves many.
  flight.due = std::min(now + length - now.time_since_epoch() % 250us, flight.deadline);
  due_.note(slot, flight.due);
}

void Accesses::hold_back(Slot slot, Instant now) {
  Flight& flight = flights_[slot];
  flight.state = Flight::State::kPaused;
  if (now >= flight.halfway()) return time_out(slot, now);
  flight.due = std::min(next_beat(now, kLongestPause, 0), flight.deadline);
  due_.note(slot, flight.due);
}

// In line and with no timer, because a batch may be far larger than what its links can hold.
void Accesses::wait_for_room(Slot slot, NodeId node) {
  Flight& flight = flights_[slot];
  flight.state = Flight::State::kWaiting;
  flight.due = flight.deadline;
  flight.tag = next_tag(slot);
  flight.waits_for = node;
  waiting_.emplace(node, flight.tag);
}

// In line, or a program that makes a new call for each answer would always take the place first.
void Accesses::wait_for_window(Slot slot, NodeId node, Instant now) {
  Flight& flight = flights_[slot];
  wait_for_room(slot, node);
  if (now >= flight.halfway()) return time_out(slot, now);
  flight.due = flight.halfway();
  due_.note(slot, flight.due);
}

void Accesses::stop_waiting(Slot slot) {
  Flight& flight = flights_[slot];
  if (flight.state != Flight::State::kWaiting) return;
  waiting_.erase({flight.waits_for, flight.tag});
  flight.state = Flight::State::kPaused;
}

bool Accesses::admit_waiting(Instant now) {
  Slot attempts = 0;
  for (auto first = waiting_.begin(); first != waiting_.end();) {
    const auto [node, tag] = *first;
    const NodeLink* link = parts_.nodes.find(node);
    if (link != nullptr && link->ready() &&
        (link->window.is_full(now) || !parts_.has_room(*link, flights_[slot_of(tag)].writes()))) {
      first = waiting_.upper_bound({node, UINT64_MAX});
      continue;
    }
    if (++attempts > kAttemptsInTurn) return false;
    attempt(slot_of(tag), now);
    first = waiting_.upper_bound({node, tag});
  }
  return true;
}

void Accesses::time_out(Slot slot, Instant now) {
  const Flight& flight = flights_[slot];
  if (NodeLink* link = flight.state == Flight::State::kSent ? parts_.nodes.find(flight.link) : nullptr) {
    // A call with a timeout far below the program's usual one says nothing about the node.
    const Duration telling = std::min(default_timeout_ / 4, kTellingWait);
    // An agent has a window for each node. One for all of them would let a single node throttle the rest.
    link->window.on_given_up(link->node != kAgentNode && now - flight.sent >= telling, flight.sent, now);
  }
  finish(slot, flight.may_have_landed() ? Status::in_doubt : flight.failure, now);
}

void Accesses::reroute(Instant now) {
  for (Slot slot = 0; slot < flights_.size(); ++slot) {
    Flight& flight = flights_[slot];
    if (flight.state == Flight::State::kSent && parts_.nodes.find(flight.link) == nullptr) {
      flight.doubt = flight.writes();
      flight.state = Flight::State::kPaused;
    }
    if (flight.state == Flight::State::kPaused || flight.state == Flight::State::kWaiting) {
      flight.due = std::min(flight.due, now);
      due_.note(slot, flight.due);
    }
  }
}

void Accesses::sweep(Slot first, Instant now) {
  for (Slot slot = first; slot < std::min<size_t>(first + DueSlots::kBlock, flights_.size()); ++slot) {
    const Flight& flight = flights_[slot];
    if (!flight.is_live()) continue;
    if (now >= flight.deadline) {
      time_out(slot, now);
    } else if (now >= flight.due) {
      attempt(slot, now);
    }
    if (flight.is_live()) due_.note(slot, flight.due);
  }
}

Instant Accesses::on_turn(Instant now) {
  for (Slot looked = 0; looked < kAttemptsInTurn; looked += DueSlots::kBlock) {
    const std::optional<Slot> first = due_.take_block(now);
    if (!first) break;
    sweep(*first, now);
  }
  const bool admitted_all = admit_waiting(now);
  // One of these may have ended meanwhile, but its slot cannot have been taken again since.
  while (!unblocked_.empty()) {
    const Slot slot = unblocked_.back();
    unblocked_.pop_back();
    if (flights_[slot].state == Flight::State::kQueued) attempt(combine(slot), now);
  }
  if (!admitted_all) return now;
  return std::max(now, std::min(due_.wake(), waiting_.empty() ? kNever : now + kLookForRoom));
}

}  // namespace pagepool
