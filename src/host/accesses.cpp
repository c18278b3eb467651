// How an access begins, is answered and ends.
#include "host/accesses.h"

#include "base/check.h"

namespace pagepool {
namespace {

/// A call is ended this fraction of its timeout early, so that its thread can wake and return in time.
constexpr int kEarlyFraction = 20;

/// Whether a write that has ended may yet succeed if it is run again.
bool can_be_finished(const Request& write) {
  if (write.status == Status::in_doubt) return write.resolvable();
  return !write.finished() && write.status != Status::corrupt && write.status != Status::sealed;
}

}  // namespace

Status Accesses::check(const Request& request) const {
  if (!has_valid_fields(request)) return Status::invalid;
  // Any other page has a key of its own, and attempt() finds out that it has no mapping.
  if (request.region > kMaxRegionId || request.page > kMaxRegionPages) {
    return parts_.mappings.check(request.region, request.page);
  }
  return Status::ok;
}

Slot Accesses::take_slot() {
  if (free_.empty()) {
    POOL_CHECK(flights_.size() < kMostInFlight, "the driver let {} requests be in flight", flights_.size());
    flights_.emplace_back();
    return static_cast<Slot>(flights_.size() - 1);
  }
  const Slot slot = free_.back();
  free_.pop_back();
  return slot;
}

void Accesses::submit(Request& request, uint64_t cookie, FailedPages* batch, Instant now) {
  request.version = request.previous = 0;
  request.status = check(request);
  if (request.status != Status::ok) {
    Doubts::give_up(request);
    return completed_.push_back({&request, cookie});
  }
  if (parts_.sealed.serve(request, now)) {
    parts_.network.note("host_read_from_cache");
    return completed_.push_back({&request, cookie});
  }

  const Duration timeout = request.timeout.count() == 0
                               ? default_timeout_
                               : std::min<std::chrono::microseconds>(request.timeout, kLongestTimeout);
  const Instant deadline = now + timeout - timeout / kEarlyFraction;
  const Slot slot = take_slot();
  Flight& flight = flights_[slot];
  flight = {.request = &request,
            .cookie = cookie,
            .batch = batch,
            .key = page_key(request.region, request.page),
            .submitted = now,
            .deadline = deadline,
            .due = deadline,
            .state = Flight::State::kQueued};
  due_.note(slot, deadline);
  if (flight.writes()) {
    flight.doubt = flight.rerun = Doubts::is_rerun(request);
    if (flight.rerun) request.ticket |= Request::kResolvable;  // Until this run shows otherwise.
    if (carries_page(request.operation))
      flight.checksum = page_checksum(flight.key, {request.from, kPageSize});
    if (is_small_write(request.operation)) flight.step_bytes = Step::of(request).encoded_size();
    if (!parts_.writes.enqueue(slot, flight.key)) return;
  }
  attempt(slot, now);
}

bool Accesses::on_answer(NodeLink& link, const Answer& answer, Bytes payload, Instant now) {
  const Range named = std::exchange(link.named, {});
  const Slot slot = slot_of(answer.tag);
  if (slot >= flights_.size()) return false;
  Flight& flight = flights_[slot];
  if (flight.state != Flight::State::kSent || flight.tag != answer.tag) {
    link.window.on_heard(now);  // Its call has ended.
    return true;
  }
  if (flight.link != link.id || answer.verdict > Verdict::kSealed) return false;
  if (answer.verdict <= Verdict::kConflict) {
    link.window.on_answered(flight.sent, flight.span(), now);
    return flight.writes() ? on_written(slot, answer, payload, now) : on_read(slot, answer, payload, now);
  }
  // The node may have parked the access on purpose, so the delay of a refusal says nothing of its load.
  link.window.on_given_up(false, flight.sent, now);
  if (!payload.empty() || (answer.verdict == Verdict::kSealed && !flight.writes())) return false;

  flight.state = Flight::State::kPaused;  // This attempt, at least, had no effect.
  if (answer.verdict == Verdict::kNotHere) {
    on_not_here(slot, named.contains(flight.key), now);
  } else if (answer.verdict == Verdict::kSealed) {
    outcomes_.assign(sending_of(slot).superseded + 1, {Status::sealed});
    finish_with_outcomes(slot, now);
  } else if (answer.verdict == Verdict::kFull) {
    finish(slot, Status::no_space, now);
  } else if (answer.verdict == Verdict::kCorrupt && !carries_page(flight.request->operation)) {
    finish(slot, Status::corrupt, now);
  } else {
    flight.failure = answer.verdict == Verdict::kUnavailable ? Status::unavailable : Status::retry;
    pause(slot, now);
  }
  return true;
}

void Accesses::finish(Slot slot, Status status, Instant now) {
  Flight& flight = flights_[slot];
  Request& request = *flight.request;
  stop_waiting(slot);
  request.status = status;
  request.in_doubt = flight.may_have_landed() && !request.finished() && status != Status::sealed;
  if (request.in_doubt) {
    parts_.writes.keep_in_doubt(slot, sharing_doubt(flight));
    // After any other status, running it again at once would only give the same.
    if (status != Status::in_doubt) Doubts::give_up(request);
  } else {
    request.ticket = 0;
  }
  if (flight.writes()) {
    if (flight.batch != nullptr && can_be_finished(request)) flight.batch->insert(flight.key);
    if (const Slot next = parts_.writes.dequeue(slot); next != kNoSlot) unblocked_.push_back(next);
  }
  finish_superseded(flight, now);
  release(slot, now);
}

void Accesses::release(Slot slot, Instant now) {
  Flight& flight = flights_[slot];
  POOL_CHECK(flight.state != Flight::State::kFree, "a call on page {} ends twice", flight.key);
  parts_.waits.record(now - flight.submitted);
  completed_.push_back({flight.request, flight.cookie});
  flight.state = Flight::State::kFree;
  free_.push_back(slot);
}

void Accesses::refuse_all(Instant now) {
  for (Slot slot = 0; slot < flights_.size(); ++slot) {
    if (flights_[slot].is_live()) finish(slot, parts_.lease.refusal(), now);
  }
  unblocked_.clear();
}

}  // namespace pagepool
