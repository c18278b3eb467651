#include "directory/balancing/round.h"

namespace pagepool::directory {
namespace {

/// Accesses a second, on average, below which no shard can be called overloaded.
constexpr double kQuietShard = 100;
/// Long moves that a shard receives at a time: one to copy, and one to take its place.
constexpr size_t kArrivals = 2;
/// Of an overcommitted shard's memory. Moves may fill the first part in any case, and never more than the
/// second.
constexpr double kAmpleMemory = 0.5;
constexpr double kMostMemory = 0.8;

Need need_of(const Replica& replica) {
  Need need = replica.need();
  need.spares_small_zones = true;
  return need;
}

}  // namespace

bool Round::begin() {
  servers_ = chooser.takers();
  std::erase_if(servers_, [&](const ServerEntry* server) { return throttling.is_throttled(*server); });
  absl::erase_if(uncounted_, [&](const auto& listed) {
    const ShardEntry* shard = term.table.member(listed.first);
    return shard == nullptr || is_counted(*shard);
  });
  double load = 0;
  double shards = 0;
  double capacity = 0;
  for (const ServerEntry* server : servers_) {
    load += loads.rate(*server);
    shards += static_cast<double>(server->members.size());
    capacity += static_cast<double>(server->capacity);
  }
  if (servers_.empty()) return false;
  if (load < kQuietShard * shards) load = 0;
  load_per_shard_ = load / shards;
  load_per_page_ = load / capacity;
  return true;
}

double Round::fair_load(const ServerEntry& server) const {
  return std::max(load_per_shard_ * static_cast<double>(server.members.size()),
                  load_per_page_ * static_cast<double>(server.capacity));
}

std::optional<Offer> Round::offer(const ServerEntry& server, const Replica& replica) const {
  const auto offer = chooser.offer(server, need_of(replica));
  if (!offer || offer->drawbacks.cut_link) return std::nullopt;
  return offer;
}

const ShardEntry* Round::choose(const Replica& replica) const { return chooser.choose(need_of(replica)); }

double Round::written_share(const ShardEntry& shard) const {
  return static_cast<double>(term.watch.contact(shard.id()).pages_held) /
         static_cast<double>(shard.record.capacity_pages);
}

// Shards say how many pages they hold, and not which.
uint64_t Round::most_written_in(const Replica& replica) const {
  return std::min(replica.range.size(), term.watch.contact(replica.holder->id()).pages_held);
}

bool Round::has_memory_for(const Replica& replica, const ShardEntry& to) const {
  if (to.usage.copies + replica.range.size() <= to.record.capacity_pages) return true;
  const uint64_t more = most_written_in(replica) + uncounted_on(to);
  return more == 0 ||
         written_share(to) + static_cast<double>(more) / static_cast<double>(to.record.capacity_pages) <=
             std::clamp(written_share(*replica.holder), kAmpleMemory, kMostMemory);
}

uint64_t Round::pages_that_fit(const Replica& replica, const ShardEntry& to) const {
  if (to.usage.copies + replica.range.size() <= to.record.capacity_pages) return replica.range.size();
  const auto most = static_cast<uint64_t>(kNearlyFull * static_cast<double>(to.record.capacity_pages));
  const uint64_t left = most - std::min(most, term.watch.contact(to.id()).pages_held + uncounted_on(to));
  return most_written_in(replica) <= left ? replica.range.size() : left;
}

uint64_t Round::uncounted_on(const ShardEntry& shard) const {
  const auto found = uncounted_.find(shard.id());
  return found != uncounted_.end() ? found->second : 0;
}

bool Round::is_counted(const ShardEntry& shard) const {
  return shard.moves.empty() && term.watch.contact(shard.id()).followed >= shard.changed_at;
}

Placement Round::home_of(Range extent) const {
  const auto runs = term.table.runs().entries(extent);
  // By the pages of each pair, since a hot page leaves its extent in two pieces.
  absl::btree_map<std::pair<ShardId, ShardId>, uint64_t> pages;
  for (const auto& [range, run] : runs) pages[{run.primary, run.backup}] += range.size();
  const auto pages_of_pair = [&](const auto& run) { return pages.at({run.value.primary, run.value.backup}); };
  return std::ranges::max_element(runs, {}, pages_of_pair)->value;
}

bool Round::has_free_lane(const ShardEntry& shard) const {
  return MovePlanner::can_receive(shard) &&
         mover.backlog(shard, [&](const Move& move) { return move.to == shard.id(); }).wants_more(kArrivals);
}

bool Round::has_free_lane(const ServerEntry& server) const {
  return std::ranges::any_of(server.members, [&](const ShardEntry* shard) { return has_free_lane(*shard); });
}

bool Round::can_start(const Replica& replica, const ShardEntry& to) const {
  const ShardEntry& sender = replica.sender();
  return mover.can_send(replica) && has_free_lane(to) &&
         mover.backlog(sender, [&](const Move& move) { return move.sender == sender.id(); }).wants_more(1);
}

Range Round::start(const Replica& replica, const ShardEntry& to) {
  term.outbox.note("rebalancing_move");
  const uint64_t pages = mover.start(replica, to);
  copies_moved_ += pages;
  if (to.server->record.profile.overcommit) uncounted_[to.id()] += std::min(pages, most_written_in(replica));
  return {replica.range.first + pages, replica.range.end};
}

void Round::call_off() {
  mover.cancel_if([&](Range range, const Move& move) {
    const bool by_hand = range.size() == 1 && term.table.pins().contains(range.first);
    return !by_hand && !term.table.shard(move.from).server->is_emptying();
  });
}

void Round::pin(PageKey key) {
  if (!term.table.pins().contains(key)) term.record(Pin{key, true});
  hold(only(key));
}

bool Round::is_held(Range range) const {
  const auto* hold = holds_.first_from(range.first);
  return hold != nullptr && hold->range.overlaps(range);
}

void Round::expire_holds() {
  if (!expiry_.fires(term.now(), term.settings.grace())) return;
  // An earlier leader's pins start their time again.
  for (const PageKey key : term.table.pins()) {
    if (!is_held(only(key))) hold(only(key));
  }
  for (const auto& [range, until] : holds_.entries(kEverything)) {
    if (term.now() >= until) holds_.erase(range);
  }
  for (const PageKey key : absl::btree_set<PageKey>(term.table.pins())) {
    if (!is_held(only(key))) term.record(Pin{key, false});
  }
}

}  // namespace pagepool::directory
