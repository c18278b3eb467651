// How an answer that carries out an access becomes its result.
#include <cstring>

#include "host/accesses.h"

namespace pagepool {

bool Accesses::on_read(Slot slot, const Answer& answer, Bytes payload, Instant now) {
  Flight& flight = flights_[slot];
  Request& request = *flight.request;
  const size_t size = flight.fills_cache ? kPageSize : size_of_output(request);
  const bool has_bytes = request.operation == Operation::scan || answer.version != 0;
  if (answer.verdict != Verdict::kDone || payload.size() != (has_bytes ? size : 0)) return false;
  // The node has checked a range, and the frame's checksum has covered it since.
  const bool has_page = has_bytes && (flight.fills_cache || request.operation != Operation::read_range);
  if (has_page && page_checksum(flight.key, payload) != answer.checksum) {
    parts_.network.note("host_read_failed_checksum");
    flight.failure = Status::retry;
    flight.state = Flight::State::kPaused;
    if (std::exchange(flight.verify, true)) {
      pause(slot, now);
    } else {
      attempt(slot, now);
    }
    return true;
  }
  if (flight.fills_cache) parts_.sealed.keep(flight.key, answer.version, payload);
  if (has_bytes) {
    std::memcpy(request.into, &payload[flight.fills_cache ? start_of_read(request) : 0],
                size_of_output(request));
  } else {
    std::memset(request.into, 0, size_of_output(request));
  }
  request.version = answer.version;
  finish(slot, Status::ok, now);
  return true;
}

bool Accesses::on_written(Slot slot, const Answer& answer, Bytes payload, Instant now) {
  if (!find_outcomes(slot, answer, payload)) return false;
  finish_with_outcomes(slot, now);
  return true;
}

void Accesses::finish_with_outcomes(Slot slot, Instant now) {
  const Flight& flight = flights_[slot];
  Request& request = *flight.request;
  if (flight.doubt) parts_.network.note("host_doubt_resolved");
  const Outcome outcome =
      flight.rerun ? parts_.writes.on_outcomes(slot, request, outcomes_) : outcomes_.back();
  finish(slot, outcome.give_to(request), now);
}

bool Accesses::find_outcomes(Slot slot, const Answer& answer, Bytes payload) {
  const Operation operation = flights_[slot].request->operation;
  const Sending sent = sending_of(slot);
  if (is_small_write(operation)) return outcomes_of(sent.payload, payload, answer.version, outcomes_);

  const bool conflict = answer.verdict == Verdict::kConflict;
  outcomes_.clear();
  for (uint64_t later = sent.superseded + 1; later-- > 0;)
    outcomes_.push_back({conflict ? Status::conflict : Status::ok, answer.version - later});
  return payload.empty() && (!conflict || operation != Operation::write);
}

}  // namespace pagepool
