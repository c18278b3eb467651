#include "server/copying/mover.h"

#include "base/check.h"
#include "protocol/beat.h"

namespace pagepool {
namespace {

/// In multiples of Settings::move_slice_pages, the most pages that a shard has frozen.
constexpr uint32_t kFrozenSlices = 2;
/// Slices are cut this long before their beat, since one that misses it stays frozen for a whole beat more.
constexpr Duration kLead = 1ms;

}  // namespace

void Mover::on_turn() {
  const bool on_beat = !moves_.empty() && context_.reached(next_slices_);
  if (on_beat) {
    next_slices_ = next_beat(parts_.directory.beat() - kLead, context_.now + kBeat / 2);
    context_.turn_by(next_slices_);
  }
  for (Move& move : moves_) advance(move, on_beat);
  limit_frozen_pages();
}

void Mover::advance(Move& move, bool on_beat) {
  if (move.step == Step::kRevoking && parts_.holders.is_done(move.revocation)) {
    // A backup lacks no page once the frozen pages' writes have finished.
    const auto differences = move.intent.swaps() ? std::make_shared<Differences>() : nullptr;
    move.copy = parts_.transfers.start({.purpose = Purpose::kMove,
                                        .priority = context_.table.elective_priority,
                                        .to = move.intent.target,
                                        .epoch = move.intent.since,
                                        .origin = context_.self,
                                        .range = move.remaining,
                                        .differences = differences});
    move.step = Step::kCopying;
    move.last_progress = context_.now;
    limits_are_stale_ = true;
  }
  if (move.step != Step::kCopying) return;
  publish_received(move, on_beat);

  const PageKey acknowledged_to = move.copy->acknowledged_to();
  const bool unacknowledged = move.copy->taken_to() > acknowledged_to;
  if (std::exchange(move.acknowledged_to, acknowledged_to) != acknowledged_to || !unacknowledged)
    move.last_progress = context_.now;
  if (move.copy->state() == Transfer::State::kReceiverFull ||
      (unacknowledged && context_.reached(move.last_progress + context_.settings.copy_timeout))) {
    abandon(move);
  }
}

// A hurried swap has slices whose pages would take too long to count, so each key counts as one.
PageStore::Prefix Mover::prefix_of(const Move& move, Range range, uint32_t pages) const {
  if (!move.intent.swaps() || move.intent.slice <= context_.settings.move_slice_pages)
    return context_.copies.pages.prefix(range, pages);
  range = range.clipped_to({range.first, range.first + pages});
  return {range, static_cast<uint32_t>(range.size())};
}

void Mover::publish_received(Move& move, bool on_beat) {
  const PageKey acknowledged_to = std::min(move.copy->acknowledged_to(), move.remaining.end);
  while (move.asked_to() < acknowledged_to) {
    const auto [slice, pages] = prefix_of(move, {move.asked_to(), acknowledged_to}, move.intent.slice);
    const bool can_grow = pages < move.intent.slice && slice.end < move.remaining.end;
    if (can_grow && !on_beat) return;
    move.slices.push_back({slice, next_beat(parts_.directory.beat(), context_.now)});
    publish(move, slice);
  }
}

void Mover::publish(const Move& move, Range slice) {
  POOL_CHECK(!parts_.replicator.any_in(slice), "the slice from {} would be published with a write unfinished",
             slice.first);
  parts_.output.after_for_directory(move.intent.backup, kNoShard, [this, slice, since = move.intent.since] {
    // The move may have been cancelled meanwhile, and its pages thawed.
    const auto asks = [&](const Move& now) {
      return now.intent.since == since && now.asked().overlaps(slice);
    };
    if (std::ranges::any_of(moves_, asks)) parts_.directory.send(Publish{slice, since, context_.now});
  });
}

// The slices that it has asked to publish stay frozen. The directory hears of those first, and cancels the
// rest.
void Mover::abandon(Move& move) {
  context_.network.note("move_abandoned");
  move.step = Step::kAbandoned;
  move.copy = nullptr;
  limits_are_stale_ = true;
  context_.wake_parked();
  parts_.output.tell_directory(Abandon{move.remaining, move.intent.since}, move.intent.backup);
}

Instant Mover::decision_overdue_at() const {
  Instant oldest = kNever;
  for (const Move& move : moves_) {
    if (!move.slices.empty()) oldest = std::min(oldest, move.slices.front().beat);
  }
  return oldest == kNever ? kNever : oldest + std::max(2 * usual_wait_, kBeat);
}

// If the directory is slow or gone, every page that freezes is one more that nobody can use until it is back.
void Mover::limit_frozen_pages() {
  const bool holds = !parts_.directory.joined() || context_.reached(decision_overdue_at());
  const bool revokes = std::ranges::find(moves_, Step::kRevoking, &Move::step) != moves_.end();
  const bool awaits = decision_overdue_at() != kNever;
  bottleneck_ = awaits ? Bottleneck::kDirectory : revokes ? Bottleneck::kClients : Bottleneck::kNone;
  if (std::exchange(holding_, holds) == holds && !std::exchange(limits_are_stale_, false)) return;

  uint32_t slice = context_.settings.move_slice_pages;
  for (const Move& move : moves_) slice = std::max(slice, move.intent.swaps() ? move.intent.slice : 0);
  // The oldest move gets all that it can use, since accesses to a half-moved range cost a redirection each.
  uint32_t room = kFrozenSlices * std::min(slice, UINT32_MAX / kFrozenSlices);
  for (Move& move : moves_) {
    if (!move.copy) continue;
    const auto [allowed, pages] = prefix_of(move, move.remaining, std::max(room, 1U));
    move.copy->allow_to(holds ? move.copy->taken_to() : std::max(allowed.end, move.copy->taken_to()));
    room -= std::min(room, pages);
  }
}

bool Mover::is_stranded(PageKey key) const {
  return std::ranges::any_of(moves_, [&](const Move& move) {
    if (!move.asked().contains(key)) return false;
    return !parts_.directory.joined() ||
           context_.now - move.slices.front().beat >= context_.settings.heartbeat;
  });
}

void Mover::on_new_directory() {
  for (const Move& move : moves_) {
    for (const Slice& slice : move.slices) publish(move, slice.range);
    if (move.step == Step::kAbandoned)
      parts_.output.tell_directory(Abandon{move.remaining, move.intent.since}, move.intent.backup);
  }
}

void Mover::on_change(Range range, const Placement& placement) {
  const bool is_intent = placement.primary == context_.self && placement.target != kNoShard;
  bool is_new = is_intent;
  for (Move& move : moves_) {
    if (!range.overlaps(move.remaining)) continue;
    if (is_intent && placement.since == move.intent.since) {
      is_new = false;
    } else {
      take_decision(move, range.clipped_to(move.remaining), placement);
    }
  }
  std::erase_if(moves_, [](const Move& move) { return move.remaining.empty(); });
  if (is_new) begin(range, placement);
}

void Mover::begin(Range range, const Placement& intent) {
  // Telling hundreds of clients at once would delay their accesses, so it takes a share of the copy's time.
  constexpr uint32_t kPagesOfLongMove = 8192;
  // Outside a drain nothing but swaps follows, so the revocations are all that accesses wait behind.
  const Duration for_page =
      intent.swaps() && context_.table.elective_priority != Priority::kDrain ? 15ns : 6ns;
  Move& move = moves_.emplace_back(Move{.intent = intent, .whole = range, .remaining = range});
  move.revocation = parts_.holders.revoke(range, for_page * prefix_of(move, range, kPagesOfLongMove).pages);
}

void Mover::take_decision(Move& move, Range decided, const Placement& placement) {
  // A complete View does not say whether a missing range was published or dropped. Waiting suits both.
  const bool left = placement.primary != context_.self;
  const bool published = left && move.asked().covers(decided);
  POOL_CHECK(published || !left || !placement.exists(), "pages from {} left without being copied",
             decided.first);
  if (published) {
    POOL_CHECK(!parts_.replicator.any_in(decided), "the slice from {} took a write after it was copied",
               decided.first);
    if (!move.intent.swaps()) hand_over(move, decided);
  } else {
    context_.network.note("move_cancelled");
  }

  // News of some pages decides nothing for those before them, whose Publish may still commit. A complete View
  // tells of the pages that it leaves out first, so those stay in the move until the cursor comes to them.
  if (decided.first == move.remaining.first) {
    const auto* next = context_.table.runs.first_from(decided.end);
    move.remaining.first =
        next != nullptr ? std::clamp(next->range.first, decided.end, move.remaining.end) : move.remaining.end;
  } else if (placement.exists() || decided.end == move.remaining.end) {
    move.remaining.end = decided.first;
  }
  if (published && move.remaining.first == move.whole.end) {
    const Location location{move.intent.since, move.intent.target, move.intent.backup_of_target()};
    parts_.holders.announce({move.whole, location});
  }
  for (; !move.slices.empty() && !move.slices.front().range.overlaps(move.remaining);
       move.slices.pop_front()) {
    // An outage says nothing of how long the next decision will take.
    const Duration waited = std::clamp(context_.now - move.slices.front().beat, kLead, 4 * usual_wait_);
    usual_wait_ += (waited - usual_wait_) / 16;
  }
  limits_are_stale_ = true;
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
    // An evicted target will never answer. Its retained copy and the backup hold the pages now.
    const bool evicted = context_.table.is_evicted(slice.target);
    if (evicted) free(slice.handover);
    if (!evicted) parts_.partners.send(slice.target, slice.handover);
    return evicted;
  });
}

void Mover::free(const Handover& handover) {
  // Whatever has been assigned to this shard since is a new copy, even if that one is leaving in its turn.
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
