#include "server/copying/mover.h"

#include "base/check.h"

namespace pagepool {

void Mover::on_turn() {
  for (Move& move : moves_) advance(move);
}

void Mover::advance(Move& move) {
  if (move.step == Step::kRevoking && parts_.holders.is_done(move.revocation)) rest(move);

  if (move.step == Step::kResting && context_.reached(move.pacer.paid_at) &&
      !is_copying_to(move.intent.target)) {
    move.frozen = next_slice(move).range;
    move.frozen_at = context_.now;
    move.step = Step::kFreezing;
  }
  if (move.step == Step::kFreezing && !parts_.replicator.any_in(move.frozen)) {
    move.copy = parts_.transfers.start(
        {Purpose::kMove, move.intent.target, move.intent.since, context_.self, move.frozen, true});
    move.step = Step::kCopying;
  }
  if (move.step == Step::kCopying && move.copy->state() == Transfer::State::kDone) {
    move.step = Step::kPublishing;
    ask_directory(move);
  }
  if (move.step == Step::kFreezing || move.step == Step::kCopying) {
    const bool refused = move.step == Step::kCopying && move.copy->state() == Transfer::State::kReceiverFull;
    if (refused || context_.reached(move.frozen_at + context_.settings.copy_timeout)) abandon(move);
  }
}

// A second slice would only sit frozen behind the first.
bool Mover::is_copying_to(NodeId target) const {
  return std::ranges::any_of(moves_, [&](const Move& move) {
    return move.intent.target == target && (move.step == Step::kFreezing || move.step == Step::kCopying);
  });
}

void Mover::rest(Move& move) {
  move.step = Step::kResting;
  move.frozen = {};
  move.copy = nullptr;
  // The slice is paid for before it is frozen, so a rate limit never lengthens a freeze.
  if (const uint64_t rate = context_.table.pages_per_second; rate != 0)
    move.pacer.charge(next_slice(move).pages, rate, context_.now);
}

PageStore::Prefix Mover::next_slice(const Move& move) const {
  // When the copy is slow the slices get smaller, so that the freeze does not get longer.
  constexpr Duration kLongestCopy = 2ms;
  const uint64_t pages =
      std::min<uint64_t>(move.intent.slice, parts_.transfers.pages_within(move.intent.target, kLongestCopy));
  return context_.copies.pages.prefix(move.remaining, std::max<uint32_t>(pages, 1));
}

void Mover::abandon(Move& move) {
  context_.network.note("move_abandoned");
  move.step = Step::kAbandoned;
  move.frozen = {};
  move.copy = nullptr;
  context_.wake_parked();
  ask_directory(move);
}

void Mover::ask_directory(const Move& move) {
  POOL_CHECK(move.step != Step::kPublishing || !parts_.replicator.any_in(move.frozen),
             "the slice from {} would be published with a write unfinished", move.frozen.first);
  context_.turn_by(context_.now);  // Another move may be waiting for this one to stop copying.
  if (move.step == Step::kPublishing) parts_.directory.send(Publish{move.frozen, move.intent.since});
  if (move.step == Step::kAbandoned) parts_.directory.send(Abandon{move.remaining, move.intent.since});
}

void Mover::on_new_directory() {
  for (const Move& move : moves_) ask_directory(move);
}

void Mover::on_change(Range range, const Placement& placement) {
  const bool is_intent = placement.primary == context_.self && placement.target != kNoNode;
  bool is_new = is_intent;
  for (Move& move : moves_) {
    if (!range.overlaps(move.remaining)) continue;
    if (is_intent && placement.since == move.intent.since) {
      is_new = false;
    } else {
      take_verdict(move, range.clipped_to(move.remaining), placement);
    }
  }
  std::erase_if(moves_, [](const Move& move) { return move.remaining.empty(); });
  if (is_new) begin(range, placement);
}

void Mover::begin(Range range, const Placement& intent) {
  // Telling hundreds of hosts at once would delay their accesses, so it takes a share of the copy's time.
  constexpr uint32_t kPagesOfLongMove = 8192;
  const Duration interval = 6ns * context_.copies.pages.prefix(range, kPagesOfLongMove).pages;
  moves_.push_back({.intent = intent,
                    .whole = range,
                    .remaining = range,
                    .notice_interval = interval,
                    .revocation = parts_.holders.revoke(intent.extent, range, interval),
                    .pacer = {context_.now}});
}

void Mover::take_verdict(Move& move, Range decided, const Placement& placement) {
  // A complete View does not say whether a missing range was published or dropped. Waiting suits both.
  const bool left = placement.primary != context_.self;
  const bool published = left && move.step == Step::kPublishing && move.frozen.covers(decided);
  POOL_CHECK(published || !left || !placement.exists(), "pages from {} left without being copied",
             decided.first);
  if (published) {
    POOL_CHECK(!parts_.replicator.any_in(decided), "the slice from {} took a write after it was copied",
               decided.first);
    hand_over(move, decided);
  } else {
    context_.network.note("move_cancelled");
  }

  if (decided.first == move.remaining.first) {
    move.remaining.first = decided.end;
  } else {
    move.remaining.end = decided.first;
  }
  if (published && decided.end == move.whole.end) {
    const Location location{move.intent.since, move.intent.target, move.intent.backup};
    parts_.holders.announce(move.intent.extent, {move.whole, location}, move.notice_interval);
  }
  if (!move.frozen.empty() && !move.frozen.overlaps(move.remaining)) rest(move);
}

void Mover::hand_over(const Move& move, Range range) {
  leaving_.push_back({{range, move.intent.since}, move.intent.target});
  parts_.partners.send(move.intent.target, leaving_.back().handover);
}

void Mover::on_handover(const Handover& handover) {
  std::erase_if(leaving_, [&](const Leaving& slice) {
    if (slice.handover.range != handover.range || slice.handover.epoch != handover.epoch) return false;
    free(handover);
    return true;
  });
}

void Mover::on_heartbeat() {
  std::erase_if(leaving_, [&](const Leaving& slice) {
    // An evicted target will never answer. Its remnant and the backup hold the pages now.
    const bool evicted = context_.table.is_evicted(slice.target);
    if (evicted) free(slice.handover);
    if (!evicted) parts_.partners.send(slice.target, slice.handover);
    return evicted;
  });
}

void Mover::free(const Handover& handover) {
  // Whatever has been assigned to this node since is a new copy, even if that one is leaving in its turn.
  RangeMap<bool> newer;
  for (const Leaving& slice : leaving_) {
    if (slice.handover.epoch > handover.epoch && slice.handover.range.overlaps(handover.range))
      newer.assign(slice.handover.range, true);
  }
  for (const Range gap : context_.table.runs.gaps(handover.range)) {
    for (const Range old : newer.gaps(gap)) context_.discard(old);
  }
  context_.turn_by(context_.now);
}

}  // namespace pagepool
