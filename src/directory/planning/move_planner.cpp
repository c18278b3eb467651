#include "directory/planning/move_planner.h"

#include "base/slices.h"
#include "protocol/beat.h"

namespace pagepool::directory {
namespace {

/// How long a shard gets no new copy, in multiples of Settings::grace().
constexpr int kRestAfterAbandon = 1;

}  // namespace

std::optional<Replica> MovePlanner::replica_at(PageKey key, bool primary) const {
  const auto* run = term_.table.usable_run_at(key);
  if (run == nullptr || !transition::is_idle(run->value)) return std::nullopt;
  Replica replica{run->range, &term_.table.shard(run->value.primary), &term_.table.shard(run->value.backup),
                  primary};
  if (!primary) std::swap(replica.holder, replica.mate);
  return replica;
}

std::vector<Replica> MovePlanner::replicas_on(const ShardEntry& shard, bool primary,
                                              const std::function<bool(Range)>& may_move,
                                              PageKey from) const {
  std::vector<Replica> replicas;
  const auto find_with = [&](const ShardEntry& partner, Range keys) {
    while (const auto* run = term_.table.first_idle_run(primary ? shard : partner,
                                                        (primary ? partner : shard).id(), keys)) {
      if (!may_move || may_move(run->range)) {
        replicas.push_back({run->range, &shard, &partner, primary});
        return true;
      }
      keys.first = run->range.end;
    }
    return false;
  };
  for (const auto& [id, pages] : shard.partners) {
    const ShardEntry& partner = term_.table.shard(id);
    if (!find_with(partner, {from, kEverything.end})) find_with(partner, {0, from});
  }
  return replicas;
}

bool MovePlanner::can_send(const Replica& replica, size_t most) const {
  return replica.sender().repairing == 0 && moves_sent_by(replica.sender()) < most &&
         term_.watch.is_ready(replica.holder->id()) && term_.watch.is_ready(replica.mate->id());
}

bool MovePlanner::can_receive(const ShardEntry& shard) {
  return shard.repairing == 0 && count_moves(shard, [&](const Move& move) { return move.to == shard.id(); }) <
                                     capped(Pass::kStartMoves, kMostMoves);
}

double MovePlanner::density(const ShardEntry& shard) const {
  const uint64_t held = term_.watch.contact(shard.id()).pages_held;
  return held < shard.usage.copies ? static_cast<double>(held) / static_cast<double>(shard.usage.copies) : 1;
}

Backlog MovePlanner::backlog(const ShardEntry& shard, const std::function<bool(const Move&)>& test) const {
  Backlog found;
  shard.moves.for_each(kEverything, [&](Range range, const Move& move) {
    if (!test(move)) return;
    ++found.moves;
    found.pages +=
        static_cast<uint64_t>(density(term_.table.shard(move.from)) * static_cast<double>(range.size()));
  });
  return found;
}

uint64_t MovePlanner::start(const Replica& replica, const ShardEntry& to) {
  Range range = replica.range;
  if (replica.is_primary) {
    range.end = std::min(range.end, range.first + term_.settings.move_range_pages);
    move_primary(range, to);
  } else {
    const Placement& run = term_.table.runs().find(range.first)->value;
    term_.put_run(range, transition::move_backup(run, to.id(), term_.table.next_epoch()));
  }
  return range.size();
}

void MovePlanner::swap(const Replica& primary, uint64_t slice) {
  term_.outbox.note("swap_begun");
  move_primary(primary.range, *primary.mate, slice);
}

void MovePlanner::move_primary(Range range, const ShardEntry& to, uint64_t slice) {
  const Placement& run = term_.table.runs().find(range.first)->value;
  slice = std::min(range.size(), std::max<uint64_t>(slice, term_.settings.move_slice_pages));
  term_.put_run(
      range, transition::move_primary(run, to.id(), static_cast<uint32_t>(slice), term_.table.next_epoch()));
}

void MovePlanner::cancel_if(const std::function<bool(Range, const Move&)>& is_unwanted) {
  for (const auto& [range, move] : term_.table.moves().entries(kEverything)) {
    if (is_unwanted(range, move)) cancel(range, term_.table.runs().find(range.first)->value);
  }
}

void MovePlanner::cancel(Range range, const Placement& placement) {
  term_.outbox.note("move_cancelled");
  term_.put_run(range, transition::cancel(placement, term_.table.next_epoch()));
  ++endings_;
}

void MovePlanner::on_request(ShardId sender, const Request& request) {
  const auto* filled = std::get_if<Filled>(&request);
  if (filled != nullptr && term_.table.moves().find(filled->range.first) == nullptr)
    return decide(sender, *filled);
  const Instant beat = next_beat({}, term_.now());
  due_ = std::min(due_, beat);
  last_asked_ = beat;
  requests_.emplace_back(sender, request);
  if (const auto* publish = std::get_if<Publish>(&request))
    term_.views.set_beat(sender, publish->sent + (beat - term_.now()));
}

bool MovePlanner::join_beat() {
  if (term_.now() > last_asked_ + kBeat) return false;
  due_ = std::min(due_, next_beat({}, term_.now()));
  return true;
}

void MovePlanner::run() {
  if (term_.now() < due_) return;
  due_ = kNever;
  for (const auto& waiting : std::exchange(requests_, {})) {
    const ShardId sender = waiting.first;
    if (term_.table.member(sender) != nullptr)
      std::visit([&](const auto& request) { decide(sender, request); }, waiting.second);
  }
}

void MovePlanner::decide(ShardId sender, const Publish& publish) {
  const auto* found = term_.table.runs().find(publish.range.first);
  if (found == nullptr || !transition::has_intent(found->value, publish.since)) {
    return term_.outbox.note("publish_ignored");
  }
  const Run remainder{found->range, found->value};
  if (auto published = transition::publish(remainder, publish, sender, term_.fates())) {
    term_.put_run(publish.range, std::move(*published));
    ++slices_published_;
    if (publish.range == remainder.range) ++endings_;
  } else {
    term_.outbox.note("publish_refused");
    cancel(remainder.range, remainder.placement);
  }
}

void MovePlanner::decide(ShardId sender, const Abandon& abandon) {
  // Taken from the sender's own moves, and whole, so that an intent's remainder is always one run.
  for (const auto& [range, move] : term_.table.shard(sender).moves.entries(kEverything)) {
    if (!move.of_primary() || move.sender != sender || move.id != abandon.since ||
        !range.overlaps(abandon.range)) {
      continue;
    }
    term_.watch.avoid(move.to, term_.settings.grace() * kRestAfterAbandon);
    cancel(range, term_.table.runs().find(range.first)->value);
  }
}

void MovePlanner::decide(ShardId sender, const Filled& filled) {
  const auto* first = term_.table.runs().find(filled.range.first);
  if (first == nullptr) return;
  const Range within = filled.range.clipped_to(term_.table.placed_extent_of(filled.range.first));
  for (const auto& [range, placement] : term_.table.runs().entries(within)) {
    if (!transition::is_filling(placement, filled.epoch, sender, term_.fates())) {
      term_.outbox.note("filled_ignored");
      continue;
    }
    ++endings_;
    if (filled.failed) {
      term_.outbox.note("fill_failed");
      repairer_.replace(range, placement, filled.sender_is_full, !filled.unchecked);
    } else {
      term_.put_run(range, transition::filled(placement, term_.table.next_epoch()));
    }
  }
}

}  // namespace pagepool::directory
