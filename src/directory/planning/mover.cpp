#include "directory/planning/mover.h"

namespace pagepool::directory {
namespace {

/// How long a node gets no new copy, in multiples of Settings::grace().
constexpr int kRestAfterAbandon = 1;

}  // namespace

std::optional<Replica> Mover::replica_at(PageKey key, bool primary) const {
  const auto* run = term_.table.runs().find(key);
  if (run == nullptr || !transition::is_idle(run->value)) return std::nullopt;
  Replica replica{run->range, &term_.table.node(run->value.primary), &term_.table.node(run->value.backup),
                  primary};
  if (!primary) std::swap(replica.holder, replica.mate);
  return replica;
}

std::vector<Replica> Mover::replicas_on(const NodeEntry& node, bool primary,
                                        const std::function<bool(Range)>& may_move) const {
  std::vector<Replica> replicas;
  for (const auto& [partner, pages] : node.partners) {
    const auto& idle = primary ? node.idle : term_.table.node(partner).idle;
    const auto shared = idle.find(primary ? partner : node.id());
    if (shared == idle.end()) continue;
    PageKey from = 0;
    while (const auto* span = shared->second.first_from(from)) {
      const Replica replica = replica_at(std::max(from, span->range.first), primary).value();
      if (!may_move || may_move(replica.range)) {
        replicas.push_back(replica);
        break;
      }
      from = replica.range.end;
    }
  }
  return replicas;
}

bool Mover::can_send(const Replica& replica, size_t most) const {
  return replica.sender().repairing == 0 && moves_sent_by(replica.sender()) < most &&
         term_.watch.is_ready(replica.holder->id()) && term_.watch.is_ready(replica.mate->id());
}

bool Mover::can_receive(const NodeEntry& node, size_t most) {
  return node.repairing == 0 &&
         count_moves(node, [&](const Move& move) { return move.to == node.id(); }) < most;
}

uint64_t Mover::start(const Replica& replica, const NodeEntry& to) {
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

void Mover::swap(const Replica& primary) {
  term_.outbox.note("swap_begun");
  move_primary(primary.range, *primary.mate);
}

void Mover::move_primary(Range range, const NodeEntry& to) {
  const Placement& run = term_.table.runs().find(range.first)->value;
  const auto slice = static_cast<uint32_t>(std::min<uint64_t>(range.size(), term_.settings.move_slice_pages));
  term_.put_run(range, transition::move_primary(run, to.id(), slice, term_.table.next_epoch()));
}

void Mover::cancel_if(const std::function<bool(Range, const Move&)>& is_unwanted) {
  for (const auto& [range, move] : term_.table.moves().slice(kEverything)) {
    if (is_unwanted(range, move)) cancel(range, term_.table.runs().find(range.first)->value);
  }
}

void Mover::cancel(Range range, const Placement& placement) {
  term_.outbox.note("move_cancelled");
  term_.put_run(range, transition::cancel(placement, term_.table.next_epoch()));
  ++endings_;
}

void Mover::on_request(NodeId sender, const Publish& publish) {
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

void Mover::on_request(NodeId sender, const Abandon& abandon) {
  // Taken from the sender's own moves, and whole, so that an intent's remainder is always one run.
  for (const auto& [range, move] : term_.table.node(sender).moves.slice(kEverything)) {
    if (!move.of_primary() || move.sender != sender || move.id != abandon.since ||
        !range.overlaps(abandon.range)) {
      continue;
    }
    term_.watch.avoid(move.to, term_.settings.grace() * kRestAfterAbandon);
    cancel(range, term_.table.runs().find(range.first)->value);
  }
}

void Mover::on_request(NodeId sender, const Filled& filled) {
  const auto* first = term_.table.runs().find(filled.range.first);
  if (first == nullptr) return;
  const Range within = filled.range.clipped_to(term_.table.extent_of(filled.range.first));
  for (const auto& [range, placement] : term_.table.runs().slice(within)) {
    if (!transition::is_filling(placement, filled.epoch, sender, term_.fates())) {
      term_.outbox.note("filled_ignored");
      continue;
    }
    ++endings_;
    if (filled.failed) {
      term_.outbox.note("fill_failed");
      repairer_.relieve(range, placement, filled.sender_is_full);
    } else {
      term_.put_run(range, transition::filled(placement, term_.table.next_epoch()));
    }
  }
}

}  // namespace pagepool::directory
