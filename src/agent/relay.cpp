#include "agent/relay.h"

namespace pagepool::agent {
namespace {

using Cause = Bounced::Cause;

/// A tag is a serial number above the number of its slot.
constexpr uint64_t kMostPassages = uint64_t{1} << 24U;
/// An attempt that goes unanswered for this long is a sign of overload. A shorter call says nothing, or one
/// impatient guest would throttle all.
constexpr Duration kTellingWait = 25ms;
/// After this long, nodes that keep naming the same location are no longer taken at their word.
constexpr Duration kTrustingTime = 30ms;

template <typename Message>
void pass(Network& network, LinkId link, const Message& message, Bytes payload, bool packed) {
  packed ? network.pack(link, message, payload) : network.send(link, message, payload);
}

bool has_sound_page(PageKey key, const Answer& answer, Bytes payload) {
  if (answer.verdict != Verdict::kDone) return false;
  if (answer.version == 0) return payload.empty();
  return payload.size() == kPageSize && page_checksum(key, payload) == answer.checksum;
}

}  // namespace

void Relay::refuse(LinkId guest, uint64_t tag, Verdict verdict) const {
  routes_.network.send(guest, Answer{tag, verdict});
}

void Relay::bounce(LinkId guest, uint64_t tag, Cause cause) const {
  routes_.network.send(guest, Bounced{tag, cause});
}

bool Relay::has_room(const Guest& guest, const NodeLink& link, bool writes, Instant now) const {
  // One attempt of each guest always goes, so none is shut out by others, and answers keep coming to open the
  // window again.
  if (guest.awaited == 0) return true;
  // Twice what it may have, since it gives up an attempt a moment before the agent does.
  return guest.awaited < 2 * kMostGuestAttempts && !link.window.is_full(now) &&
         routes_.has_room(link, writes);
}

void Relay::on_access(Guest& guest, Access access, Bytes payload, Instant now) {
  if (!guest.lease) return refuse(guest.link, access.tag, Verdict::kBusy);
  const MappingCache::Entry* mapping = routes_.mappings.find(access.key);
  // The guest then asks the directory, and the agent learns of the region from the reply.
  if (mapping == nullptr && routes_.mappings.check(region_of(access.key), page_of(access.key)) != Status::ok)
    return refuse(guest.link, access.tag, Verdict::kNotHere);
  const Location location = mapping != nullptr ? mapping->value : Location{};
  if (location.condition == Condition::kLost) return bounce(guest.link, access.tag, Cause::kLost);

  NodeLink* link = routes_.choose(access.key, location, now);
  if (link == nullptr) return refuse(guest.link, access.tag, Verdict::kUnavailable);
  const bool writes = is_write(access.operation);
  if (!has_room(guest, *link, writes, now)) return bounce(guest.link, access.tag, Cause::kNoRoom);
  const std::optional<Instant> lease_end = leases_.end_at(link->node, guest, now);
  if (!lease_end) return bounce(guest.link, access.tag, Cause::kOldStamp);

  // A host's patience is half of the time that its call has left.
  const Duration span =
      std::min<Duration>(2 * std::chrono::microseconds(access.patience_us), settings_.host_lease);
  const bool fills_cache =
      cache_ && access.operation == Operation::read && routes_.mappings.is_sealed(region_of(access.key));
  access.tag = begin(
      {0, access.tag, guest.link, link->id, access.key, location.epoch, now, now + span + 1ms, fills_cache});
  access.epoch = location.epoch;
  access.sent = now;
  access.mapped = link->grants.find(access.key) != nullptr;
  access.lease_end = std::min(link->lease_end, *lease_end);
  access.clock = routes_.network.clock_id(now);
  access.guest = guest.host;
  access.guest_nonce = guest.nonce;
  ++guest.awaited;
  link->window.on_sent();
  pass(routes_.network, link->id, access, payload, is_small(access.operation));
  if (!writes) return;
  Confirmer::on_write(guest, location, access.sequence);
  routes_.nodes.on_write_sent(*link, now);
}

uint64_t Relay::begin(const Passage& passage) {
  if (free_.empty()) {
    free_.push_back(static_cast<Slot>(passages_.size()));
    passages_.emplace_back();
  }
  const Slot slot = free_.back();
  free_.pop_back();
  passages_[slot] = passage;
  due_.note(slot, passage.deadline);
  return passages_[slot].tag = ++attempts_ * kMostPassages + slot;
}

Guest* Relay::end(Slot slot) {
  passages_[slot].tag = 0;
  free_.push_back(slot);
  Guest* guest = guests_.find(passages_[slot].guest);
  if (guest != nullptr) --guest->awaited;
  return guest;
}

bool Relay::on_answer(NodeLink& link, Answer answer, Bytes payload, bool packed, Instant now) {
  const Range named = std::exchange(link.named, {});
  const auto slot = static_cast<Slot>(answer.tag % kMostPassages);
  if (slot >= passages_.size() || answer.tag == 0) return false;
  const Passage passage = passages_[slot];
  if (passage.tag != answer.tag) return true;  // It has been given up.
  if (passage.link != link.id) return false;
  if (answer.verdict <= Verdict::kConflict) {
    link.window.on_answered(passage.sent, std::max(passage.deadline - passage.sent, 4 * kTellingWait), now);
  } else {
    link.window.on_given_up(false, passage.sent, now);
  }
  if (passage.fills_cache && has_sound_page(passage.key, answer, payload))
    cache_->put(passage.key, answer.version, payload);
  if (end(slot) == nullptr) return true;
  if (answer.verdict == Verdict::kNotHere) {
    on_not_here(passage, named.contains(passage.key), now);
  } else {
    answer.tag = passage.guest_tag;
    pass(routes_.network, passage.guest, answer, payload, packed);
  }
  return true;
}

void Relay::on_not_here(const Passage& passage, bool named, Instant now) {
  const MappingCache::Entry* mapping = routes_.mappings.find(passage.key);
  if (mapping == nullptr || mapping->value.epoch != passage.epoch)
    return bounce(passage.guest, passage.guest_tag, Cause::kRedirected);
  if (std::exchange(futile_at_, now) < now - kTrustingTime) futile_since_ = now;
  if (!named || now - futile_since_ >= kTrustingTime) routes_.locator.ask(passage.key, now);
  refuse(passage.guest, passage.guest_tag, Verdict::kBusy);
}

void Relay::give_up(Slot slot, Instant now) {
  const Passage& passage = passages_[slot];
  if (NodeLink* link = routes_.nodes.find(passage.link))
    link->window.on_given_up(now - passage.sent >= kTellingWait, passage.sent, now);
  if (end(slot) != nullptr) bounce(passage.guest, passage.guest_tag, Cause::kUnanswered);
}

void Relay::on_links_changed(Instant now) {
  for (Slot slot = 0; slot < passages_.size(); ++slot) {
    if (passages_[slot].tag != 0 && routes_.nodes.find(passages_[slot].link) == nullptr) give_up(slot, now);
  }
}

Instant Relay::on_turn(Instant now) {
  const std::optional<Slot> first = due_.take_block(now);
  if (!first) return due_.wake();
  for (Slot slot = *first; slot < std::min<size_t>(*first + DueSlots::kBlock, passages_.size()); ++slot) {
    if (passages_[slot].tag == 0) continue;
    if (now >= passages_[slot].deadline) {
      give_up(slot, now);
    } else {
      due_.note(slot, passages_[slot].deadline);
    }
  }
  return now;
}

}  // namespace pagepool::agent
