#include "server/access/primary.h"

#include <cstring>

namespace pagepool {
namespace {

/// Parked accesses are refused this much early, so that one pass serves many of them.
constexpr Duration kDeadlineGrain = 1ms;

/// Adds to one word of `page` and returns what it was.
uint64_t add_to_word(PageBuffer& page, uint32_t offset, uint64_t addend) {
  uint64_t previous = 0;
  std::memcpy(&previous, &page[offset], sizeof previous);
  const uint64_t sum = previous + addend;
  std::memcpy(&page[offset], &sum, sizeof sum);
  return previous;
}

struct Effect {
  bool conflict;
  uint64_t version;  ///< Unless it is a conflict.
};

/// What a write does to a page that is at `version`.
Effect effect_of(const Access& access, uint64_t version) {
  if (access.operation == Operation::write) return {false, version + 1 + access.operand};
  // Only onto an unwritten page, so that one that comes late or twice replaces nothing.
  if (access.operation == Operation::restore) return {version != 0, access.operand};
  return {access.operation == Operation::write_if && access.operand != version, version + 1};
}

}  // namespace

bool Primary::is_well_formed(const Access& access, Bytes page) {
  return access.operation <= Operation::restore &&
         page.size() == (carries_page(access.operation) ? kPageSize : 0) &&
         (access.operation != Operation::fetch_add ||
          fits_page(access.operation, access.offset, kWordSize)) &&
         (access.operation != Operation::write || access.operand <= kMostSuperseded) &&
         (access.operation != Operation::scan || access.operand != 0) &&
         (access.operation != Operation::restore || is_restorable(access.operand)) &&
         (!is_write(access.operation) || access.sequence != 0) && is_plausible(access.sent);
}

void Primary::on_access(Session& session, const Access& access, Bytes page) {
  session.clock.observe(access.sent, context_.now, context_.settings);
  const Call call{session, access, page, parts_.partners.pings()};
  if (!page.empty() && page_checksum(access.key, page) != access.checksum) {
    context_.network.note("write_damaged_on_wire");
    refuse(call, Verdict::kCorrupt);
  } else if (attempt(call) == Progress::kMustWait) {
    park(call);
  }
}

Primary::Progress Primary::attempt(const Call& call) {
  const Access& access = call.access;
  if (call.session.fence != 0) return refuse(call, Verdict::kBusy);
  if (!parts_.sessions.is_running(access.lease_end)) {
    context_.network.note("access_outlived_its_lease");
    return refuse(call, Verdict::kBusy);
  }

  const auto* run = context_.table.runs.find(access.key);
  if (context_.table.is_behind(run != nullptr ? &run->value : nullptr, access.epoch))
    return Progress::kMustWait;
  if (run == nullptr || run->value.primary != context_.self) return redirect(call, run);
  const Placement& placement = run->value;
  if (placement.condition != Condition::kServed) return refuse(call, Verdict::kUnavailable);
  if (context_.table.is_closed_to(access.key, is_write(access.operation)))
    return refuse(call, Verdict::kUnavailable);
  if (parts_.mover.is_frozen(access.key) || parts_.takeover.withholds(access.key)) return Progress::kMustWait;

  // A write from before this tenure may have been applied elsewhere, confirmed, and its record dropped.
  if (is_write(access.operation) && access.epoch < placement.tenure) return redirect(call, run);

  if (!access.mapped || access.epoch != placement.epoch) offer_mapping(call, *run);
  parts_.heat.count(placement.extent, access.key);
  return is_write(access.operation) ? write(call, placement) : read(call, placement);
}

Primary::Progress Primary::read(const Call& call, const Placement& placement) {
  const Access& access = call.access;
  const bool backup_agrees = holds_lease(call, placement.backup);
  const bool incoming_agrees = holds_lease(call, placement.incoming);
  if (!backup_agrees || !incoming_agrees) return Progress::kMustWait;
  if (access.operation == Operation::scan) return scan(call);
  if (const auto stopped = access.verify ? stop_if_damaged(call) : std::nullopt) return *stopped;

  const StoredPage page = context_.copies.pages.find(access.key).value_or(StoredPage{});
  const Answer answer{access.tag, Verdict::kDone, page.stamp.version.count, 0, page.stamp.checksum};
  context_.network.send(call.session.link, answer, page.data);
  ++context_.counters.reads;
  return Progress::kAnswered;
}

// attempt() has admitted a read of the first page. The scan ends before any page that a read would not get.
Primary::Progress Primary::scan(const Call& call) {
  const Access& access = call.access;
  const uint64_t left_in_run = context_.table.runs.find(access.key)->range.end - access.key;
  Range range{access.key, access.key + std::min(access.operand, left_in_run)};
  range = parts_.mover.until_frozen(range);
  range = parts_.takeover.until_withheld(range);

  const Scan found = context_.copies.pages.describe(range);
  const Bytes page = std::as_bytes(std::span(&found, 1));
  context_.network.send(call.session.link,
                        Answer{access.tag, Verdict::kDone, 0, 0, page_checksum(access.key, page)}, page);
  ++context_.counters.reads;
  return Progress::kAnswered;
}

bool Primary::holds_lease(const Call& call, NodeId grantor) {
  if (grantor == kNoNode) return true;
  const Partners::Grant grant = parts_.partners.grant_from(grantor);
  if (grant.ping > call.pings_before) return true;
  const Duration term = grant.term - context_.settings.drift_over(grant.term);
  if (grant.ping != 0 && context_.now < grant.asked + term &&
      can_time_lease(context_.network.clock_id(context_.now), call.access.clock, grant.clock)) {
    if (call.session.clock.is_within(call.access.sent, grant.asked, term, context_.settings)) return true;
    context_.network.note("lease_doubted_by_host_clock");
  }
  parts_.partners.request_grant(grantor);
  return false;
}

Primary::Progress Primary::write(const Call& call, const Placement& placement) {
  if (const auto answered = answer_if_seen(call)) return *answered;
  // Only now, so that a write which landed before the seal gets its outcome when it is sent again.
  if (context_.table.sealed_regions.contains(region_of(call.access.key)))
    return refuse(call, Verdict::kSealed);
  if (placement.backup == kNoNode && placement.incoming == kNoNode) {
    context_.network.note("write_refused_without_backup");
    return refuse(call, Verdict::kBusy);
  }
  for (const NodeId node : {placement.backup, placement.incoming}) {
    if (node != kNoNode && !parts_.partners.takes_writes(node)) return refuse(call, Verdict::kBusy);
  }
  if (!parts_.replicator.has_room()) return refuse(call, Verdict::kBusy);
  return order(call, placement);
}

std::optional<Primary::Progress> Primary::answer_if_seen(const Call& call) {
  const Access& access = call.access;
  const HostId host = call.session.host;
  Replicator::Write* unfinished = parts_.replicator.last_from(host, access.key);
  const auto record = unfinished != nullptr
                          ? unfinished->record
                          : context_.copies.records.find_from(access.key, host, access.sequence);

  if (parts_.confirmed.contains(host, access.sequence) || (record && access.sequence < record->sequence)) {
    context_.network.note("abandoned_write_refused");
    return refuse(call, Verdict::kBusy);
  }
  if (!record || access.sequence != record->sequence) return std::nullopt;
  context_.network.note("resent_write_recognised");
  if (unfinished != nullptr) {
    unfinished->reply_to = {call.session.link, access.tag};
  } else {
    context_.network.send(call.session.link, answer_from(*record, access.tag));
  }
  return Progress::kAnswered;
}

Primary::Progress Primary::order(const Call& call, const Placement& placement) {
  const Access& access = call.access;
  const auto before = parts_.replicator.latest(access.key);
  if (!before && (context_.frames.full() || parts_.partners.is_full(location_of(placement).backup))) {
    return refuse(call, Verdict::kFull);
  }
  // The new checksum would bless whatever damage the page has.
  if (access.operation == Operation::fetch_add && before && !before->intact()) {
    return stop_if_damaged(call).value_or(Progress::kMustWait);
  }

  const uint64_t count = before ? before->stamp.version.count : 0;
  const auto [conflict, after] = effect_of(access, count);
  auto write = parts_.replicator.blank();
  write->record = {access.key, call.session.host, access.sequence, conflict ? count : after, 0, conflict};
  write->stamp = {{placement.epoch, after}, access.checksum};
  write->reply_to = {call.session.link, access.tag};
  if (access.operation == Operation::fetch_add) {
    write->data.fill(std::byte{0});
    if (before) copy_bytes(write->data, before->data);
    write->record.previous = add_to_word(write->data, access.offset, access.operand);
    write->stamp.checksum = page_checksum(access.key, write->data);
  } else if (!conflict) {
    copy_bytes(write->data, call.page);
  }
  parts_.replicator.start(std::move(write), placement);
  ++context_.counters.writes;
  return Progress::kAnswered;
}

std::optional<Primary::Progress> Primary::stop_if_damaged(const Call& call) {
  const Health health = parts_.mender.examine(call.access.key);
  if (health == Health::kIntact) return std::nullopt;
  return health == Health::kMending ? Progress::kMustWait : refuse(call, Verdict::kCorrupt);
}

void Primary::offer_mapping(const Call& call, const RangeMap<Placement>::Entry& run) {
  const bool granted = run.value.target == kNoNode;
  if (granted) parts_.holders.add(run.value.extent, call.session.link);
  if (granted || call.access.epoch != run.value.epoch) {
    context_.network.send(call.session.link, Mapping{run.range, location_of(run.value), granted});
  }
}

Primary::Progress Primary::redirect(const Call& call, const RangeMap<Placement>::Entry* run) {
  if (run != nullptr) {
    context_.network.send(call.session.link, Mapping{run->range, location_of(run->value)});
  } else if (const auto* gone = parts_.forwarding.find(call.access.key)) {
    context_.network.send(call.session.link, Mapping{gone->range, gone->value});
  }
  return refuse(call, Verdict::kNotHere);
}

Primary::Progress Primary::refuse(const Call& call, Verdict verdict) {
  context_.network.send(call.session.link, Answer{call.access.tag, verdict});
  ++context_.counters.refusals;
  return Progress::kAnswered;
}

void Primary::park(const Call& call) {
  if (parked_.size() >= kMaxParked) {
    refuse(call, Verdict::kBusy);
    return;
  }
  const Duration patience =
      std::min<Duration>(std::chrono::microseconds(call.access.patience_us), context_.settings.grace());
  Parked& parked = parked_.emplace_back(
      Parked{call.session.link, call.access, call.pings_before, context_.now + patience});
  if (!call.page.empty()) {
    parked.page = buffers_.take();
    copy_bytes(*parked.page, call.page);
  }
  first_deadline_ = std::min(first_deadline_, parked.deadline);
  context_.turn_by(first_deadline_);
}

void Primary::on_turn() {
  const bool try_again = std::exchange(context_.unpark, false);
  if (!context_.reached(first_deadline_) && !try_again) return;
  first_deadline_ = kNever;
  std::erase_if(parked_, [&](Parked& parked) {
    if (keeps_waiting(parked, try_again)) {
      first_deadline_ = std::min(first_deadline_, parked.deadline);
      return false;
    }
    if (parked.page) buffers_.give(std::move(parked.page));
    return true;
  });
  context_.turn_by(first_deadline_);
}

bool Primary::keeps_waiting(const Parked& parked, bool try_again) {
  Session* session = parts_.sessions.find(parked.link);
  if (session == nullptr) return false;
  const Call call{*session, parked.access, parked.page ? Bytes(*parked.page) : Bytes{}, parked.pings_before};
  if (context_.now + kDeadlineGrain < parked.deadline)
    return !try_again || attempt(call) == Progress::kMustWait;
  context_.network.note("parked_access_timed_out");
  refuse(call, parts_.mover.is_stranded(parked.access.key) ? Verdict::kUnavailable : Verdict::kBusy);
  return false;
}

}  // namespace pagepool
