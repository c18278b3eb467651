#include "host/accesses.h"

#include <cstring>

#include "base/check.h"
#include "host/pacing.h"

namespace pagepool {
namespace {

/// A call is ended this fraction of its timeout early, so that its thread can wake and return in time.
constexpr int kEarlyFraction = 20;
/// No write is put in doubt with less than this fraction of its time left, or kAmpleTime if that is less.
constexpr int kLastAttemptFraction = 8;
constexpr Duration kAmpleTime = 20ms;
constexpr Duration kLongestPause = 5ms;
/// After this many pauses, a node that keeps naming the same location is no longer taken at its word.
constexpr uint32_t kTrustingPauses = 8;
/// Writes wait rather than queue behind this much for a node that does not read.
constexpr size_t kMostBacklog = size_t{4} << 20U;

bool is_well_formed(const Request& request) {
  if (request.timeout.count() < 0) return false;
  if (request.operation == Operation::read) return request.into != nullptr;
  if (request.operation == Operation::scan) return request.into != nullptr && request.operand != 0;
  if (request.operation == Operation::restore && !is_restorable(request.operand)) return false;
  if (carries_page(request.operation)) return request.from != nullptr;
  return request.operation == Operation::fetch_add && is_word_offset(request.offset);
}

/// Whether a write that has ended may yet succeed if it is run again.
bool can_be_finished(const Request& write) {
  if (write.status == Status::in_doubt) return write.resolvable();
  return !write.finished() && write.status != Status::corrupt;
}

}  // namespace

Status Accesses::check(const Request& request) const {
  if (!is_well_formed(request)) return Status::invalid;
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
    WriteOrder::give_up(request);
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
  wake_ = std::min(wake_, deadline);
  if (flight.writes()) {
    flight.doubt = flight.rerun = WriteOrder::is_rerun(request);
    if (carries_page(request.operation))
      flight.checksum = page_checksum(flight.key, {request.from, kPageSize});
    if (!parts_.writes.enqueue(slot, flight.key)) return;
  }
  attempt(slot, now);
}

// Queued writes to a hot page would each wait a round trip for their turn, and only the last one's bytes
// matter. A batch's go one by one: a superseded write in doubt cannot be resolved, so its batch would never
// end.
Slot Accesses::combine(Slot front) {
  const auto is_plain = [](const Flight& flight) {
    return flight.request->operation == Operation::write && !flight.rerun && flight.batch == nullptr;
  };
  for (Slot next = parts_.writes.behind(front); next != kNoSlot; next = parts_.writes.behind(front)) {
    Flight& earlier = flights_[front];
    Flight& later = flights_[next];
    // They end together, so neither may lose much of its time to the other's deadline.
    const bool end_alike = std::chrono::abs(later.deadline - earlier.deadline) <
                           std::min(earlier.span(), later.span()) / kLastAttemptFraction;
    if (!is_plain(earlier) || !is_plain(later) || !end_alike || earlier.superseded == kMostSuperseded) break;
    earlier.state = Flight::State::kSuperseded;
    later.earlier = front;
    later.superseded = earlier.superseded + 1;
    later.due = later.deadline = std::min(earlier.deadline, later.deadline);
    front = parts_.writes.dequeue(front);
    parts_.network.note("host_writes_combined");
  }
  return front;
}

void Accesses::attempt(Slot slot, Instant now) {
  Flight& flight = flights_[slot];
  Request& request = *flight.request;
  if (const Status refusal = parts_.lease.refusal(); refusal != Status::ok) return finish(slot, refusal, now);
  if (flight.rerun && !parts_.writes.resume(slot, request)) {
    parts_.network.note("host_doubt_forgotten");
    WriteOrder::give_up(request);
    return finish(slot, Status::in_doubt, now);
  }

  const MappingCache::Entry* mapping = parts_.mappings.find(flight.key);
  if (mapping == nullptr) {
    const Status status = parts_.mappings.check(request.region, request.page);
    if (status != Status::ok) return finish(slot, status, now);
  }
  const Location location = mapping != nullptr ? mapping->value : Location{};
  if (location.condition == Condition::kLost) return finish(slot, Status::lost, now);

  const Duration needed = flight.writes() && !flight.doubt
                              ? std::min(flight.span() / kLastAttemptFraction, kAmpleTime)
                              : Duration{};
  if (now + needed >= flight.deadline || flight.follows_failure()) return time_out(slot, now);

  NodeLink* link = route(flight, location, now);
  if (link == nullptr || (flight.writes() && parts_.network.backlog(link->id) > kMostBacklog)) {
    return pause(slot, now);
  }
  if (link->window.is_full()) return hold_back(slot, now);
  send(slot, *link, location.epoch, now);
}

NodeLink* Accesses::route(Flight& flight, const Location& location, Instant now) {
  NodeLink* primary = parts_.nodes.find(location.primary);
  if (primary != nullptr && primary->ready() && parts_.lease.held()) return primary;
  flight.failure = Status::unavailable;
  if (!parts_.lease.held() || (primary != nullptr && primary->opening())) return nullptr;
  NodeLink* backup = parts_.nodes.find(location.backup);
  if (backup != nullptr && backup->ready()) {
    parts_.network.note("host_probed_backup");
    return backup;
  }
  parts_.locator.ask(flight.key, now);
  return nullptr;
}

void Accesses::send(Slot slot, NodeLink& link, Epoch epoch, Instant now) {
  Flight& flight = flights_[slot];
  const Request& request = *flight.request;
  POOL_CHECK(parts_.lease.held(), "sending an access to page {} without a lease", flight.key);
  flight.state = Flight::State::kSent;
  flight.due = flight.deadline;
  flight.tag = ++attempts_ * kMostInFlight + slot;
  flight.link = link.id;
  flight.epoch = epoch;
  flight.sent = now;
  link.window.on_sent();
  const Duration patience = std::min<Duration>((flight.deadline - now) / 2, 1s);
  const Access access{.tag = flight.tag,
                      .key = flight.key,
                      .epoch = epoch,
                      .sent = now,
                      .patience_us = static_cast<uint32_t>(patience / 1us),
                      .operation = request.operation,
                      .mapped = link.grants.find(flight.key) != nullptr,
                      .verify = flight.verify,
                      .sequence = flight.writes() ? parts_.writes.number(slot) : 0,
                      .operand = request.operation == Operation::write ? flight.superseded : request.operand,
                      .offset = request.operation == Operation::fetch_add ? request.offset : 0,
                      .checksum = flight.checksum,
                      .lease_end = link.lease_end,
                      .clock = parts_.network.clock_id(now)};
  parts_.network.send(link.id, access,
                      carries_page(request.operation) ? Bytes{request.from, kPageSize} : Bytes{});
  if (flight.writes()) parts_.nodes.on_write_sent(link, now);
}

void Accesses::pause(Slot slot, Instant now) {
  Flight& flight = flights_[slot];
  const Duration length = std::min<Duration>(1ms * (1U << std::min(flight.pauses++, 3U)), kLongestPause);
  flight.state = Flight::State::kPaused;
  // On a grid, so that one sweep serves many.
  flight.due = std::min(now + length - now.time_since_epoch() % 250us, flight.deadline);
  wake_ = std::min(wake_, flight.due);
}

void Accesses::hold_back(Slot slot, Instant now) {
  Flight& flight = flights_[slot];
  flight.state = Flight::State::kPaused;
  // With less than half its time left, it would only add to the work that the node does for nothing.
  if (now >= flight.submitted + flight.span() / 2) return time_out(slot, now);
  flight.due = std::min(next_beat(now, kLongestPause, 0), flight.deadline);
  wake_ = std::min(wake_, flight.due);
}

bool Accesses::on_answer(NodeLink& link, const Answer& answer, Bytes payload, Instant now) {
  const Range named = std::exchange(link.named, {});
  const auto slot = static_cast<Slot>(answer.tag % kMostInFlight);
  if (slot >= flights_.size()) return false;
  Flight& flight = flights_[slot];
  if (flight.state != Flight::State::kSent || flight.tag != answer.tag) return true;  // Its call has ended.
  if (flight.link != link.id || answer.verdict > Verdict::kFull) return false;
  link.window.on_answered(flight.sent, flight.span(), now);
  if (answer.verdict <= Verdict::kConflict) return on_outcome(slot, answer, payload, now);
  if (!payload.empty()) return false;

  flight.state = Flight::State::kPaused;  // This attempt, at least, had no effect.
  if (answer.verdict == Verdict::kNotHere) {
    on_not_here(slot, named.contains(flight.key), now);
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

bool Accesses::on_outcome(Slot slot, const Answer& answer, Bytes payload, Instant now) {
  Flight& flight = flights_[slot];
  Request& request = *flight.request;
  const bool has_page = request.operation == Operation::scan || (!flight.writes() && answer.version != 0);
  if (payload.size() != (has_page ? kPageSize : 0)) return false;
  const bool is_conditional =
      request.operation == Operation::write_if || request.operation == Operation::restore;
  if (answer.verdict == Verdict::kConflict && !is_conditional) return false;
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
  if (has_page) {
    std::memcpy(request.into, payload.data(), kPageSize);
  } else if (!flight.writes()) {
    std::memset(request.into, 0, kPageSize);
  }
  request.version = answer.version;
  request.previous = answer.previous;
  if (flight.doubt) parts_.network.note("host_doubt_resolved");
  finish(slot, answer.verdict == Verdict::kDone ? Status::ok : Status::conflict, now);
  return true;
}

void Accesses::on_not_here(Slot slot, bool named, Instant now) {
  Flight& flight = flights_[slot];
  const MappingCache::Entry* mapping = parts_.mappings.find(flight.key);
  if (mapping == nullptr || mapping->value.epoch != flight.epoch) {
    flight.pauses = 0;
    flight.failure = Status::retry;
    return attempt(slot, now);
  }
  if (!named || flight.pauses >= kTrustingPauses) parts_.locator.ask(flight.key, now);
  pause(slot, now);
}

void Accesses::time_out(Slot slot, Instant now) {
  const Flight& flight = flights_[slot];
  if (NodeLink* link = flight.state == Flight::State::kSent ? parts_.nodes.find(flight.link) : nullptr) {
    // A call with a very short timeout says nothing about the node.
    link->window.on_given_up(now - flight.sent >= parts_.settings.heartbeat / 4, flight.sent, now);
  }
  finish(slot, flight.may_have_landed() ? Status::in_doubt : flight.failure, now);
}

void Accesses::finish(Slot slot, Status status, Instant now) {
  Flight& flight = flights_[slot];
  Request& request = *flight.request;
  request.status = status;
  request.in_doubt = flight.may_have_landed() && !request.finished();
  if (request.in_doubt) {
    parts_.writes.keep_in_doubt(slot, request);
    // After any other status, running it again at once would only give the same.
    if (status != Status::in_doubt) WriteOrder::give_up(request);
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

void Accesses::finish_superseded(const Flight& last, Instant now) {
  const Request& outcome = *last.request;
  for (Slot slot = last.earlier; slot != kNoSlot; slot = flights_[slot].earlier) {
    Request& request = *flights_[slot].request;
    request.status = outcome.status;
    request.in_doubt = outcome.in_doubt;
    request.ticket = outcome.in_doubt ? WriteOrder::unresolvable_ticket(request) : 0;
    if (outcome.ok()) request.version = outcome.version - (last.superseded - flights_[slot].superseded);
    release(slot, now);
  }
}

void Accesses::release(Slot slot, Instant now) {
  Flight& flight = flights_[slot];
  POOL_CHECK(flight.state != Flight::State::kFree, "a call on page {} ends twice", flight.key);
  parts_.waits.record(now - flight.submitted);
  completed_.push_back({flight.request, flight.cookie});
  flight.state = Flight::State::kFree;
  free_.push_back(slot);
}

void Accesses::reroute(Instant now) {
  for (Slot slot = 0; slot < flights_.size(); ++slot) {
    Flight& flight = flights_[slot];
    if (flight.state == Flight::State::kSent && parts_.nodes.find(flight.link) == nullptr) {
      flight.doubt = flight.writes();
      flight.state = Flight::State::kPaused;
    }
    if (flight.state == Flight::State::kPaused) attempt(slot, now);
  }
}

void Accesses::refuse_all(Instant now) {
  for (Slot slot = 0; slot < flights_.size(); ++slot) {
    if (flights_[slot].is_live()) finish(slot, parts_.lease.refusal(), now);
  }
  unblocked_.clear();
}

Instant Accesses::on_turn(Instant now) {
  if (now >= wake_) {
    wake_ = kNever;
    for (Slot slot = 0; slot < flights_.size(); ++slot) {
      const Flight& flight = flights_[slot];
      if (!flight.is_live()) continue;
      if (now >= flight.deadline) {
        time_out(slot, now);
      } else if (now >= flight.due) {
        attempt(slot, now);
      }
      if (flight.state != Flight::State::kFree) wake_ = std::min(wake_, flight.due);
    }
  }
  // The sweep may have ended one of these, but its slot cannot have been taken again since.
  while (!unblocked_.empty()) {
    const Slot slot = unblocked_.back();
    unblocked_.pop_back();
    if (flights_[slot].state == Flight::State::kQueued) attempt(combine(slot), now);
  }
  return wake_;
}

}  // namespace pagepool
