// What an agent says of an attempt, when no node's answer is to be passed on.
#include "host/accesses.h"

namespace pagepool {

bool Accesses::on_bounced(NodeLink& link, const Bounced& bounced, Instant now) {
  using Cause = Bounced::Cause;
  const Slot slot = slot_of(bounced.tag);
  if (slot >= flights_.size() || link.node != kAgentNode || bounced.cause > Cause::kNoRoom) return false;
  Flight& flight = flights_[slot];
  if (flight.state != Flight::State::kSent || flight.tag != bounced.tag) return true;  // Its call has ended.
  if (flight.link != link.id) return false;
  // With a smaller window the rest wait here, where they cost the agent nothing.
  link.window.on_given_up(bounced.cause == Cause::kNoRoom && link.window.awaited() > 1, flight.sent, now);
  flight.state = Flight::State::kPaused;
  flight.failure = Status::retry;
  if (bounced.cause == Cause::kUnanswered) flight.doubt = flight.writes();
  if (bounced.cause == Cause::kLost) {
    finish(slot, Status::lost, now);
  } else if (bounced.cause == Cause::kOldStamp) {
    if (!link.question) parts_.nodes.renew(link, now);
    pause(slot, now);
  } else if (bounced.cause == Cause::kNoRoom) {
    // Each try costs the agent as much as an access, so the waits double.
    hold_back(slot, now);
    if (flight.is_live())
      flight.due = std::clamp(now + (now - flight.submitted), flight.due, flight.deadline);
  } else {
    flight.pauses = 0;
    attempt(slot, now);
  }
  return true;
}

}  // namespace pagepool
