#include "directory/serving/mark_keeper.h"

namespace pagepool::directory {

const ServerEntry* unchecked_server(const Table& table, const Join& join) {
  const ServerEntry* server = table.server_named(join.profile.server);
  if (server == nullptr || !table.marks().is_in_gap(join.position)) return nullptr;
  const auto is_needed = [&](const ShardEntry* shard) {
    return !shard->record.dead && !shard->runs.empty() &&
           (shard->id() == join.shard || std::ranges::count(join.retained_copies, shard->id()) > 0);
  };
  const bool has_needed =
      std::ranges::any_of(server->members, is_needed) || std::ranges::any_of(server->evicted, is_needed);
  return has_needed ? server : nullptr;
}

void MarkKeeper::run() {
  const auto is_away = [fate = term_.fates()](const auto& listed) {
    return listed.second.evicted() && fate(listed.first) == transition::Fate::kAway;
  };
  const Contact* last = term_.watch.last_to_vouch();
  if (last != nullptr && std::ranges::none_of(term_.table.shards(), is_away)) log_.on_vouched(last->vouched);

  const std::deque<Mark>& marks = term_.table.marks().in_order();
  if (marks.empty() || term_.format_level() < kLevel7) return;
  note_unclaimed();
  unclaimed_.erase({0, marks.front().index});
  if (marks.size() >= thins_at_) {
    close_silent_links();
    thin_out();
    thins_at_ = SIZE_MAX;
  }
  thins_at_ = std::clamp(marks.size() + kBetweenThinnings, kFewestToThin, thins_at_);
}

void MarkKeeper::note_unclaimed() {
  const Watch& watch = term_.watch;
  uint64_t oldest = term_.table.totals().index;
  if (std::exchange(link_changes_, watch.link_changes()) != watch.link_changes()) last_changed_ = oldest;
  for (const auto& [id, shard] : term_.table.shards()) {
    if (!shard.evicted() && watch.contact(id).link != kNoLink)
      oldest = std::min(oldest, watch.contact(id).vouched);
  }
  if (last_changed_ + 1 < oldest) unclaimed_.assign({last_changed_ + 1, oldest}, {});
}

// A member that may not be evicted could otherwise have any mark, for as long as it is silent.
void MarkKeeper::close_silent_links() {
  Watch& watch = term_.watch;
  for (const auto& [id, shard] : term_.table.shards()) {
    if (shard.evicted() || watch.contact(id).link == kNoLink) continue;
    if (watch.silence_of(shard) <= watch.long_silence()) continue;
    term_.outbox.close(watch.contact(id).link);
    watch.on_close(id);
  }
}

void MarkKeeper::thin_out() {
  const std::deque<Mark>& marks = term_.table.marks().in_order();
  // Clients are checked by the latest.
  const Range old{0, marks[marks.size() - Marks::kKept].index};
  unclaimed_.for_each(old, [&](Range indexes, std::monostate /*in*/) { term_.record(ForgetMarks{indexes}); });
  unclaimed_.erase(old);
  // Links have kept breaking. The oldest would pass unchecked if they went, so a gap is made instead.
  if (marks.size() >= Marks::kMost * 7 / 8)
    term_.record(ForgetMarks{{marks[Marks::kMost / 2].index, marks[Marks::kMost * 3 / 4].index}});
}

}  // namespace pagepool::directory
