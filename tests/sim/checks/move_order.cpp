#include "checks/move_order.h"

namespace pagepool::sim {
namespace {

bool has_intent(const Node& node, PageKey key, Epoch since) {
  const Placement* placement = node.placement(key);
  return placement != nullptr && placement->target != kNoNode && placement->since == since;
}

}  // namespace

MoveOrder::MoveOrder(Pool& pool, CommittedTable& table, const Arrivals& arrivals)
    : pool_(pool), table_(table), arrivals_(arrivals) {
  table.listen([this](Range range, const Placement& before, const Placement& after) {
    check_commit(range, before, after);
  });
}

void MoveOrder::on_node_sent(Node& node, Socket& socket, const Frame& frame) {
  std::ignore = dispatch<Mapping, Revoke, Pages, Publish, Replicate>(
      frame, [&](const auto& message) { on_message(node, socket, message); });
  arrivals_.if_served(socket, frame, [&](const Arrivals::Arrival& arrival, const Answer& /*answer*/) {
    check_not_fenced(node, socket, arrival.time);
    on_served(node, arrival.pages);
  });
}

void MoveOrder::on_node_given(Node& node, Socket& socket, const Frame& frame) {
  std::ignore = dispatch<Revoked, PagesReceived, Handover>(
      frame, [&](const auto& message) { on_answer(node, socket, message); });
}

void MoveOrder::on_message(Node& node, Socket& socket, const Mapping& mapping) {
  if (!mapping.granted) return;
  on_served(node, mapping.range);
  Holder& holder = sources_[&node].holders[socket.id];
  holder.socket = &socket;
  holder.grants.assign(mapping.range, true);
}

void MoveOrder::on_message(Node& node, Socket& socket, const Revoke& revoke) {
  Holder& holder = sources_[&node].holders[socket.id];
  holder.socket = &socket;
  // A holder that has missed one deadline gets no other.
  const bool late =
      std::ranges::any_of(holder.unanswered, [&](const Revocation& old) { return old.due <= node.clock(); });
  const Instant due = node.clock() + (late ? Duration{} : pool_.settings().revoke_deadline);
  Revocation& revocation = holder.unanswered.emplace_back(Revocation{revoke.id, due});
  holder.grants.for_each(revoke.range,
                         [&](Range range, bool /*held*/) { revocation.grants.push_back(range); });
  holder.grants.erase(revoke.range);
}

void MoveOrder::on_answer(Node& node, Socket& socket, const Revoked& revoked) {
  std::erase_if(sources_[&node].holders[socket.id].unanswered,
                [&](const Revocation& revocation) { return revocation.id == revoked.id; });
}

void MoveOrder::on_message(Node& node, Socket& /*socket*/, const Pages& pages) {
  if (pages.purpose != Purpose::kMove) return;
  Source& source = sources_[&node];
  std::erase_if(source.holders, [](const auto& entry) { return !entry.second.socket->open; });
  for (auto& [link, holder] : source.holders) {
    POOL_CHECK(holder.grants.slice(pages.range).empty(),
               "step 1: {} copies {} without revoking it on link {}", node.name(), describe(pages.range),
               raw(link));
    for (Revocation& revocation : holder.unanswered) {
      if (std::ranges::none_of(revocation.grants, [&](Range held) { return held.overlaps(pages.range); }))
        continue;
      POOL_CHECK(node.clock() >= std::ranges::min(holder.unanswered, {}, &Revocation::due).due,
                 "step 1: {} copies {} without waiting for link {}", node.name(), describe(pages.range),
                 raw(link));
      revocation.ignored = std::min(revocation.ignored, pool_.world().now());
    }
  }
  const Placement* placement = node.placement(pages.range.first);
  POOL_CHECK(placement != nullptr && placement->target != kNoNode, "step 2: {} copies {} without an intent",
             node.name(), describe(pages.range));
  source.progress.assign(pages.range, {placement->since, pages.transfer, Step::kCopied});
}

void MoveOrder::check_not_fenced(const Node& node, const Socket& socket, Time arrived) {
  const auto& holders = sources_[&node].holders;
  const auto holder = holders.find(socket.id);
  if (holder == holders.end()) return;
  for (const Revocation& revocation : holder->second.unanswered) {
    POOL_CHECK(arrived <= revocation.ignored, "step 1: {} serves link {}, which it should have fenced",
               node.name(), raw(socket.id));
  }
}

void MoveOrder::on_message(Node& node, Socket& /*socket*/, const Replicate& write) {
  on_served(node, only(write.record.key));
}

void MoveOrder::on_served(Node& node, Range range) {
  RangeMap<Progress>& progress = sources_[&node].progress;
  for (auto [part, state] : progress.slice(range)) {
    POOL_CHECK(state.step != Step::kAsked || !has_intent(node, part.first, state.since),
               "step 3: {} serves {} while it awaits the verdict", node.name(), describe(part));
    state.step = Step::kThawed;
    progress.assign(part, state);
  }
}

void MoveOrder::on_answer(Node& node, Socket& /*socket*/, const PagesReceived& received) {
  if (received.receipt != Receipt::kStored) return;
  RangeMap<Progress>& progress = sources_[&node].progress;
  for (const auto& [part, state] : progress.slice(received.range)) {
    if (state.transfer != received.transfer || state.step != Step::kCopied) continue;
    progress.assign(part, {state.since, state.transfer, Step::kConfirmed});
  }
}

void MoveOrder::on_message(Node& node, Socket& /*socket*/, const Publish& publish) {
  Source& source = sources_[&node];
  POOL_CHECK(source.progress.gaps(publish.range).empty(), "step 3: {} publishes {} without copying all of it",
             node.name(), describe(publish.range));
  for (const auto& [part, state] : source.progress.slice(publish.range)) {
    if (state.since == publish.since && state.step == Step::kAsked) continue;
    POOL_CHECK(state.step != Step::kThawed, "step 2: {} served {} between its copy and Publish", node.name(),
               describe(part));
    POOL_CHECK(state.since == publish.since && state.step == Step::kConfirmed,
               "step 3: {} publishes {} before the target has confirmed it", node.name(), describe(part));
    source.progress.assign(part, {state.since, state.transfer, Step::kAsked});
    table_.for_each_followed(part, [&](PageKey key) {
      // After a swap the source's copy is the backup, which is never freed as part of the move.
      if (node.stored(key) && !node.placement(key)->swaps())
        source.kept.push_back({key, publish.since, node.id(), node.placement(key)->target});
    });
  }
}

void MoveOrder::check_commit(Range range, const Placement& before, const Placement& after) {
  if (before.target == kNoNode || after.primary != before.target || after.epoch != before.since) return;
  const Node* source = pool_.node(before.primary);
  const RangeMap<Progress>& progress = sources_[source].progress;
  const bool asked =
      progress.gaps(range).empty() && std::ranges::all_of(progress.slice(range), [&](const auto& part) {
        return part.value.since == before.since && part.value.step == Step::kAsked;
      });
  POOL_CHECK(asked, "step 3: {} is published, but its source is not frozen and asking", describe(range));
  pool_.world().count("sim_slice_published");
  const Node* target = pool_.node(before.target);
  table_.for_each_followed(range, [&](PageKey key) {
    POOL_CHECK(target->stored_count(key) == source->stored_count(key),
               "step 2: page {} is published at version {}, but its source has {}", describe_page(key),
               target->stored_count(key), source->stored_count(key));
  });
}

void MoveOrder::on_answer(Node& node, Socket& socket, const Handover& handover) {
  const bool is_echo = socket.port == 0;
  std::erase_if(sources_[&node].kept, [&](const Kept& kept) {
    return is_echo && handover.range.contains(kept.key) && handover.epoch == kept.since;
  });
}

// The source may stop waiting once the table has moved on from what it published, or gives it a new copy.
bool MoveOrder::may_free(const Node& source, const Kept& kept) const {
  return table_.placement(kept.key).tenure != kept.since || source.placement(kept.key) != nullptr ||
         table_.is_evicted(kept.source) || table_.is_evicted(kept.target);
}

void MoveOrder::on_node_step(Node& node) {
  std::erase_if(sources_[&node].kept, [&](const Kept& kept) {
    if (node.stored(kept.key)) return false;
    POOL_CHECK(may_free(node, kept), "step 5: {} frees page {} before the target has said that it serves",
               node.name(), describe_page(kept.key));
    return true;
  });
}

}  // namespace pagepool::sim
