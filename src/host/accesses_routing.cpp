// Where an access goes, and its sending.
#include "base/check.h"
#include "host/accesses.h"

namespace pagepool {
namespace {

/// No write is put in doubt with less than kLastAttemptFraction of its time left, or this if it is less.
constexpr Duration kAmpleTime = 20ms;
/// After this many pauses, a node that keeps naming the same location is no longer taken at its word.
constexpr uint32_t kTrustingPauses = 8;

}  // namespace

void Accesses::attempt(Slot slot, Instant now) {
  Flight& flight = flights_[slot];
  const Request& request = *flight.request;
  stop_waiting(slot);
  if (const Status refusal = parts_.lease.refusal(); refusal != Status::ok) return finish(slot, refusal, now);
  if (flight.rerun && !parts_.writes.resume(slot, request)) return finish_unsendable_rerun(slot, now);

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

  NodeLink* link = parts_.choose(flight.key, location, now);
  if (link == nullptr || link->node != location.primary) flight.failure = Status::unavailable;
  if (link == nullptr || (flight.writes() && parts_.writes.must_wait(slot))) return pause(slot, now);
  if (!parts_.has_room(*link, flight.writes())) return wait_for_room(slot, link->node);
  if (link->window.is_full(now)) return wait_for_window(slot, link->node, now);
  send(slot, *link, location.epoch, now);
}

void Accesses::send(Slot slot, NodeLink& link, Epoch epoch, Instant now) {
  Flight& flight = flights_[slot];
  const Request& request = *flight.request;
  POOL_CHECK(parts_.lease.held(), "sending an access to page {} without a lease", flight.key);
  flight.state = Flight::State::kSent;
  flight.due = flight.deadline;
  flight.tag = next_tag(slot);
  flight.link = link.id;
  flight.epoch = epoch;
  flight.sent = now;
  flight.fills_cache = parts_.sealed.wants_page_of(request);
  link.window.on_sent();
  const Duration patience = std::min<Duration>((flight.deadline - now) / 2, 1s);
  const Sending sending = flight.writes() ? sending_of(slot) : Sending{};
  const bool counts_superseded = request.operation == Operation::write || is_small_write(request.operation);
  Access access{.tag = flight.tag,
                .key = flight.key,
                .epoch = epoch,
                .sent = now,
                .patience_us = static_cast<uint32_t>(patience / 1us),
                .operation = flight.fills_cache ? Operation::read : request.operation,
                .mapped = link.grants.find(flight.key) != nullptr,
                .verify = flight.verify,
                .sequence = flight.writes() ? parts_.writes.number(slot) : 0,
                .operand = counts_superseded ? sending.superseded : request.operand,
                .checksum = sending.checksum,
                .lease_end = link.lease_end,
                .clock = parts_.network.clock_id(now)};
  if (access.operation == Operation::read_range) {
    access.offset = request.offset;
    access.operand = request.length;
  }
  if (is_small(access.operation)) {
    parts_.network.pack(link.id, access, sending.payload);
  } else {
    parts_.network.send(link.id, access, sending.payload);
  }
  if (flight.writes()) parts_.nodes.on_write_sent(link, now);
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

}  // namespace pagepool
