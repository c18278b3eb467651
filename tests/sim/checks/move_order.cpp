#include "checks/move_order.h"

namespace pagepool::sim {
namespace {

bool has_intent(const ShardProcess& shard, PageKey key, Epoch since) {
  const Placement* placement = shard.placement(key);
  return placement != nullptr && placement->target != kNoShard && placement->since == since;
}

}  // namespace

MoveOrder::MoveOrder(Pool& pool, CommittedTable& table, const Arrivals& arrivals)
    : pool_(pool), table_(table), arrivals_(arrivals) {
  table.listen([this](Range range, const Placement& before, const Placement& after) {
    check_commit(range, before, after);
  });
}

void MoveOrder::on_shard_sent(ShardProcess& shard, Socket& socket, const Frame& frame) {
  // What a shard passes on for another was checked when that sent it.
  std::ignore = dispatch<Join>(frame, [&](const Join& join) {
    if (join.profile.server != shard.server().name()) detours_.insert(socket.id);
  });
  if (detours_.contains(socket.id)) return;
  std::ignore = dispatch<Mapping, Revoke, Pages, Publish, Replicate>(
      frame, [&](const auto& message) { on_message(shard, socket, message); });
  arrivals_.if_served(socket, frame, [&](const Arrivals::Arrival& arrival, const Answer& /*answer*/) {
    check_not_fenced(shard, socket, arrival.time);
    const Operation operation = arrival.access.operation;
    if (operation == Operation::read || operation == Operation::read_range)
      return check_read(shard, arrival.access.key, arrival.time);
    on_served(shard, arrival.pages);
  });
}

void MoveOrder::on_shard_given(ShardProcess& shard, Socket& socket, const Frame& frame) {
  std::ignore = dispatch<Revoked, PagesReceived, Handover>(
      frame, [&](const auto& message) { on_answer(shard, socket, message); });
}

void MoveOrder::on_message(ShardProcess& shard, Socket& socket, const Mapping& mapping) {
  if (!mapping.granted) return;
  on_served(shard, mapping.range);
  Holder& holder = sources_[&shard].holders[socket.id];
  holder.socket = &socket;
  holder.grants.assign(mapping.range, true);
}

void MoveOrder::on_message(ShardProcess& shard, Socket& socket, const Revoke& revoke) {
  Holder& holder = sources_[&shard].holders[socket.id];
  holder.socket = &socket;
  // A holder that has missed one deadline gets no other.
  const bool late =
      std::ranges::any_of(holder.unanswered, [&](const Revocation& old) { return old.due <= shard.clock(); });
  const Instant due = shard.clock() + (late ? Duration{} : pool_.settings().revoke_deadline);
  Revocation& revocation = holder.unanswered.emplace_back(Revocation{revoke.id, due});
  holder.grants.for_each(revoke.range,
                         [&](Range range, bool /*held*/) { revocation.grants.push_back(range); });
  holder.grants.erase(revoke.range);
}

void MoveOrder::on_answer(ShardProcess& shard, Socket& socket, const Revoked& revoked) {
  std::erase_if(sources_[&shard].holders[socket.id].unanswered,
                [&](const Revocation& revocation) { return revocation.id == revoked.id; });
}

void MoveOrder::on_message(ShardProcess& shard, Socket& /*socket*/, const Pages& pages) {
  if (pages.purpose != Purpose::kMove) return;
  Source& source = sources_[&shard];
  std::erase_if(source.holders, [](const auto& entry) { return !entry.second.socket->open; });
  for (auto& [link, holder] : source.holders) {
    POOL_CHECK(holder.grants.entries(pages.range).empty(),
               "step 1: {} copies {} without revoking it on link {}", shard.name(), describe(pages.range),
               raw(link));
    for (Revocation& revocation : holder.unanswered) {
      if (std::ranges::none_of(revocation.grants, [&](Range held) { return held.overlaps(pages.range); }))
        continue;
      POOL_CHECK(shard.clock() >= std::ranges::min(holder.unanswered, {}, &Revocation::due).due,
                 "step 1: {} copies {} without waiting for link {}", shard.name(), describe(pages.range),
                 raw(link));
      revocation.ignored = std::min(revocation.ignored, pool_.world().now());
    }
  }
  const Placement* placement = shard.placement(pages.range.first);
  POOL_CHECK(placement != nullptr && placement->target != kNoShard, "step 2: {} copies {} without an intent",
             shard.name(), describe(pages.range));
  source.progress.assign(pages.range, {placement->since, pages.transfer, Step::kCopied});
}

void MoveOrder::check_not_fenced(const ShardProcess& shard, const Socket& socket, Time arrived) {
  const auto& holders = sources_[&shard].holders;
  const auto holder = holders.find(socket.id);
  if (holder == holders.end()) return;
  for (const Revocation& revocation : holder->second.unanswered) {
    POOL_CHECK(arrived <= revocation.ignored, "step 1: {} serves link {}, which it should have fenced",
               shard.name(), raw(socket.id));
  }
}

void MoveOrder::on_message(ShardProcess& shard, Socket& /*socket*/, const Replicate& write) {
  on_served(shard, only(write.record.key));
  first_writes_[write.record.key].try_emplace(write.epoch, pool_.world().now());
}

void MoveOrder::check_read(ShardProcess& shard, PageKey key, Time arrived) {
  const auto* part = sources_[&shard].progress.find(key);
  if (part == nullptr || part->value.step != Step::kAsked || !has_intent(shard, key, part->value.since))
    return;
  const auto& writes = first_writes_[key];
  for (auto write = writes.lower_bound(part->value.since); write != writes.end(); ++write) {
    POOL_CHECK(write->second >= arrived, "step 3: {} reads page {}, which has been written since the verdict",
               shard.name(), describe_page(key));
  }
}

void MoveOrder::on_served(ShardProcess& shard, Range range) {
  RangeMap<Progress>& progress = sources_[&shard].progress;
  for (auto [part, state] : progress.entries(range)) {
    POOL_CHECK(state.step != Step::kAsked || !has_intent(shard, part.first, state.since),
               "step 3: {} serves {} while it awaits the verdict", shard.name(), describe(part));
    state.step = Step::kThawed;
    progress.assign(part, state);
  }
}

void MoveOrder::on_answer(ShardProcess& shard, Socket& /*socket*/, const PagesReceived& received) {
  if (received.receipt != Receipt::kStored) return;
  RangeMap<Progress>& progress = sources_[&shard].progress;
  for (const auto& [part, state] : progress.entries(received.range)) {
    if (state.transfer != received.transfer || state.step != Step::kCopied) continue;
    progress.assign(part, {state.since, state.transfer, Step::kConfirmed});
  }
}

void MoveOrder::on_message(ShardProcess& shard, Socket& /*socket*/, const Publish& publish) {
  Source& source = sources_[&shard];
  POOL_CHECK(source.progress.gaps(publish.range).empty(), "step 3: {} publishes {} without copying all of it",
             shard.name(), describe(publish.range));
  for (const auto& [part, state] : source.progress.entries(publish.range)) {
    if (state.since == publish.since && state.step == Step::kAsked) continue;
    POOL_CHECK(state.step != Step::kThawed, "step 2: {} served {} between its copy and Publish", shard.name(),
               describe(part));
    POOL_CHECK(state.since == publish.since && state.step == Step::kConfirmed,
               "step 3: {} publishes {} before the target has acknowledged it", shard.name(), describe(part));
    source.progress.assign(part, {state.since, state.transfer, Step::kAsked});
    table_.for_each_followed(part, [&](PageKey key) {
      // After a swap the source's copy is the backup, which is never freed as part of the move.
      if (shard.stored(key) && !shard.placement(key)->swaps())
        source.kept.push_back({key, publish.since, shard.id(), shard.placement(key)->target});
    });
  }
}

void MoveOrder::check_commit(Range range, const Placement& before, const Placement& after) {
  // A new copy starts empty. The source may hear of it and of its cancellation in one step, and so never show
  // it.
  for (auto& [process, source] : sources_) {
    std::erase_if(source.kept, [&](const Kept& kept) {
      return range.contains(kept.key) && !before.has_copy_on(kept.source) && after.has_copy_on(kept.source);
    });
  }
  if (before.target == kNoShard || after.primary != before.target || after.epoch != before.since) return;
  const ShardProcess* source = pool_.shard(before.primary);
  const RangeMap<Progress>& progress = sources_[source].progress;
  const bool asked =
      progress.gaps(range).empty() && std::ranges::all_of(progress.entries(range), [&](const auto& part) {
        return part.value.since == before.since && part.value.step == Step::kAsked;
      });
  POOL_CHECK(asked, "step 3: {} is published, but its source is not frozen and asking", describe(range));
  pool_.world().count("sim_slice_published");
  const ShardProcess* target = pool_.shard(before.target);
  table_.for_each_followed(range, [&](PageKey key) {
    POOL_CHECK(target->stored_count(key) == source->stored_count(key),
               "step 2: page {} is published at version {}, but its source has {}", describe_page(key),
               target->stored_count(key), source->stored_count(key));
  });
}

void MoveOrder::on_answer(ShardProcess& shard, Socket& socket, const Handover& handover) {
  const bool is_echo = socket.port == 0;
  std::erase_if(sources_[&shard].kept, [&](const Kept& kept) {
    return is_echo && handover.range.contains(kept.key) && handover.epoch == kept.since;
  });
}

// The source may stop waiting once the table has moved on from what it published, or gives it a new copy.
bool MoveOrder::may_free(const ShardProcess& source, const Kept& kept) const {
  return table_.placement(kept.key).primary_since != kept.since || source.placement(kept.key) != nullptr ||
         table_.is_evicted(kept.source) || table_.is_evicted(kept.target);
}

void MoveOrder::on_shard_step(ShardProcess& shard) {
  std::erase_if(sources_[&shard].kept, [&](const Kept& kept) {
    if (shard.stored(kept.key)) return false;
    POOL_CHECK(may_free(shard, kept), "step 5: {} frees page {} before the target has said that it serves",
               shard.name(), describe_page(kept.key));
    return true;
  });
}

}  // namespace pagepool::sim
