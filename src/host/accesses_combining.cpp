// How a page's queued writes go as one, and share its outcome.
#include "host/accesses.h"

namespace pagepool {

// Queued writes to a hot page would each wait a round trip for their turn, and only the last one's bytes
// matter.
Slot Accesses::combine(Slot front) {
  const auto is_plain = [](const Flight& flight) {
    return flight.request->operation == Operation::write && !flight.rerun;
  };
  for (Slot next = parts_.writes.behind(front); next != kNoSlot; next = parts_.writes.behind(front)) {
    Flight& earlier = flights_[front];
    Flight& later = flights_[next];
    // They end together, so neither may lose much of its time to the other's deadline.
    const bool end_alike = std::chrono::abs(later.deadline - earlier.deadline) <
                           std::min(earlier.span(), later.span()) / kLastAttemptFraction;
    if (!is_plain(earlier) || !is_plain(later) || !end_alike || earlier.superseded == kMostSuperseded) break;
    if (earlier.batch != later.batch) break;
    earlier.state = Flight::State::kSuperseded;
    later.earlier = front;
    later.superseded = earlier.superseded + 1;
    later.due = later.deadline = std::min(earlier.deadline, later.deadline);
    due_.note(next, later.due);
    front = parts_.writes.dequeue(front);
    parts_.network.note("host_writes_combined");
  }
  return front;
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
    request.status = outcome.status;
    request.in_doubt = outcome.in_doubt;
    if (!outcome.in_doubt) {
      request.ticket = 0;
    } else if (last.batch == nullptr) {
      request.ticket = Doubts::unresolvable_ticket(request);
    } else if (!outcome.resolvable()) {
      Doubts::give_up(request);
    }
    if (outcome.ok()) request.version = outcome.version - (last.superseded - flights_[slot].superseded);
    release(slot, now);
  }
}

void Accesses::finish_unsendable_rerun(Slot slot, Instant now) {
  Request& request = *flights_[slot].request;
  if (const auto version = parts_.writes.claim_version(request)) {
    parts_.network.note("host_doubt_shared");
    if (*version == Doubt::kRefused) return finish(slot, Status::sealed, now);
    request.version = *version;
    return finish(slot, Status::ok, now);
  }
  parts_.network.note("host_doubt_forgotten");
  Doubts::give_up(request);
  finish(slot, Status::in_doubt, now);
}

}  // namespace pagepool
