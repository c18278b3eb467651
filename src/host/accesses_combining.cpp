// How a page's queued writes go as one, and share its outcome.
#include "host/accesses.h"

namespace pagepool {

bool Accesses::can_go_as_one(const Flight& earlier, const Flight& later) {
  // They end together, so neither may lose much of its time to the other's deadline.
  const bool end_alike = std::chrono::abs(later.deadline - earlier.deadline) <
                         std::min(earlier.span(), later.span()) / kLastAttemptFraction;
  if (!end_alike || earlier.rerun || later.rerun || earlier.batch != later.batch) return false;
  if (earlier.request->operation == Operation::write && later.request->operation == Operation::write)
    return earlier.superseded < kMostSuperseded;
  // Only a batch's writes can share a doubt, and a small write's outcome is too precious to do without that.
  return earlier.batch != nullptr && earlier.step_bytes != 0 && later.step_bytes != 0 &&
         earlier.step_bytes + later.step_bytes <= kMostStepBytes;
}

// Queued writes to a hot page would each wait a round trip for their turn. Of plain writes only the last
// one's bytes matter, and small ones become the steps of one write.
Slot Accesses::combine(Slot front) {
  for (Slot next = parts_.writes.behind(front); next != kNoSlot; next = parts_.writes.behind(front)) {
    Flight& earlier = flights_[front];
    Flight& later = flights_[next];
    if (!can_go_as_one(earlier, later)) break;
    later.step_bytes += earlier.step_bytes;
    earlier.state = Flight::State::kSuperseded;
    later.earlier = front;
    later.superseded = earlier.superseded + 1;
    later.due = later.deadline = std::min(earlier.deadline, later.deadline);
    due_.note(next, later.due);
    front = parts_.writes.dequeue(front);
  }
  if (const Flight& last = flights_[front]; last.superseded > 0)
    parts_.network.note(last.step_bytes != 0 ? "host_steps_combined" : "host_writes_combined");
  return front;
}

Accesses::Sending Accesses::sending_of(Slot slot) {
  const Flight& flight = flights_[slot];
  const bool has_page = carries_page(flight.request->operation);
  // Every attempt under one number must be the same write, whichever of its requests is run again.
  const Doubt* doubt = flight.rerun ? parts_.writes.resumed(slot) : nullptr;
  if (doubt != nullptr && doubt->superseded() > 0)
    return {doubt->payload, doubt->superseded(), has_page ? page_checksum(flight.key, doubt->payload) : 0};
  if (has_page) return {{flight.request->from, kPageSize}, flight.superseded, flight.checksum};
  for (; slot != kNoSlot; slot = flights_[slot].earlier) {
    const Step step = Step::of(*flights_[slot].request);
    step.encode_into(&steps_[flights_[slot].step_bytes - step.encoded_size()]);
  }
  return {Bytes(steps_).first(flight.step_bytes), flight.superseded};
}

// Running any of them again may land them all, so only the writes of one batch share a doubt. Others may be
// the work of another thread, which has since given its own up.
std::vector<Request*> Accesses::sharing_doubt(const Flight& last) const {
  std::vector<Request*> requests{last.request};
  if (last.batch == nullptr) return requests;
  for (Slot slot = last.earlier; slot != kNoSlot; slot = flights_[slot].earlier) {
    requests.push_back(flights_[slot].request);
  }
  std::ranges::reverse(requests);
  return requests;
}

void Accesses::finish_superseded(const Flight& last, Instant now) {
  const Request& outcome = *last.request;
  for (Slot slot = last.earlier; slot != kNoSlot; slot = flights_[slot].earlier) {
    Request& request = *flights_[slot].request;
    request.status =
        outcome.finished() ? outcomes_[flights_[slot].superseded].give_to(request) : outcome.status;
    request.in_doubt = outcome.in_doubt;
    if (!outcome.in_doubt) {
      request.ticket = 0;
    } else if (last.batch == nullptr) {
      request.ticket = Doubts::unresolvable_ticket(request);
    } else if (!outcome.resolvable()) {
      Doubts::give_up(request);
    }
    release(slot, now);
  }
}

void Accesses::finish_unsendable_rerun(Slot slot, Instant now) {
  Request& request = *flights_[slot].request;
  if (const auto outcome = parts_.writes.claim_outcome(request)) {
    parts_.network.note("host_doubt_shared");
    return finish(slot, outcome->give_to(request), now);
  }
  parts_.network.note("host_doubt_forgotten");
  Doubts::give_up(request);
  finish(slot, Status::in_doubt, now);
}

}  // namespace pagepool
