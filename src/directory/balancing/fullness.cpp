#include "directory/balancing/fullness.h"

#include <cmath>

#include "base/slices.h"
#include "directory/balancing/hot_spots.h"
#include "directory/balancing/region_shares.h"

namespace pagepool::directory {
namespace {

constexpr double kBand = 0.049;
/// The emptiest servers that are tried for its runs.
constexpr size_t kMostRelievers = 16;
/// Bounds the time of a search in a large pool that cannot be evened out.
constexpr size_t kMostEffort = 8192;
constexpr size_t kMostEffortWhileBusy = 256;
constexpr size_t kEffortOfPair = 32;
constexpr size_t kMostStartsInTurn = 128;

double fullness_of(const ServerEntry* server) {
  return static_cast<double>(server->usage.planned_copies()) / static_cast<double>(server->capacity);
}

double primary_share(const ServerEntry& server) {
  return static_cast<double>(server.usage.planned_primaries() + 1) /
         static_cast<double>(server.usage.planned_copies() + 2);
}

}  // namespace

bool Fullness::run() {
  split_extents_.clear();
  if (move_rest()) return true;
  rest_ = {};
  if (relieve()) return true;

  even_ = EvenFullness(round_.servers());

  delayed_ = false;
  for (size_t started = 0; started < capped(Pass::kStartMoves, kMostStartsInTurn); ++started) {
    std::optional<Choice> choice;
    for (const Search search : {Search::kBest, Search::kWide, Search::kAnyPartner}) {
      if (!choice && (search == Search::kBest || !delayed_)) choice = choose(search);
    }
    if (!choice) return started > 0 || delayed_;
    start(choice->replica, *choice->to);
    // The servers' planned copies do not show the rest, so another choice would count on its room.
    if (!rest_.range.empty()) break;
  }
  return true;
}

void Fullness::start(const Replica& replica, const ShardEntry& to) {
  split_extents_.erase(round_.term.table.extent_of(replica.range.first).first);
  cursor_ = replica.range.end;
  rest_ = {round_.start(replica, to), replica.holder->id(), to.id()};
}

// If only a part moved, it would be sent back to its extent, and be chosen again, for ever.
bool Fullness::move_rest() {
  if (rest_.range.empty() || round_.is_held(rest_.range)) return false;
  const auto replica = round_.mover.replica_at(rest_.range.first, true);
  if (!replica || replica->range != rest_.range || replica->holder->id() != rest_.from) return false;
  for (const ServerEntry* server : round_.servers()) {
    const auto to = std::ranges::find(server->members, rest_.to, &ShardEntry::id);
    if (to == server->members.end()) continue;
    if (!round_.chooser.accepts(**to, rest_.range.size()) || !round_.offer(*server, *replica)) return false;
    if (round_.can_start(*replica, **to)) start(*replica, **to);
    return true;
  }
  return false;
}

bool Fullness::relieve() {
  const auto written_share = [&](const ShardEntry* shard) { return round_.written_share(*shard); };
  std::vector<const ShardEntry*> full;
  std::vector<const ShardEntry*> takers;
  for (const ServerEntry* server : round_.servers()) {
    std::ranges::copy_if(server->members, std::back_inserter(full), [&](const ShardEntry* shard) {
      return shard->usage.copies > shard->record.capacity_pages && written_share(shard) > kNearlyFull;
    });
    const ShardEntry* emptiest = std::ranges::min(server->members, {}, written_share);
    if (written_share(emptiest) < kNearlyFull && round_.chooser.accepts(*emptiest, 1))
      takers.push_back(emptiest);
  }
  if (full.empty() || takers.empty()) return false;
  std::ranges::stable_sort(takers, {}, written_share);
  takers.resize(std::min(takers.size(), kMostRelievers));

  bool found = false;
  for (const ShardEntry* shard : full) {
    // Only its next report shows whether the last run took written pages with it.
    if (!round_.is_counted(*shard)) {
      found = true;
    } else if (const auto choice = choose_relief(*shard, takers)) {
      found = true;
      if (round_.can_start(choice->replica, *choice->to)) start(choice->replica, *choice->to);
      if (!rest_.range.empty()) break;
    }
  }
  return found;
}

std::optional<Fullness::Choice> Fullness::choose_relief(const ShardEntry& full,
                                                        std::span<const ShardEntry* const> takers) {
  const auto may_move = [&](Range range) { return !round_.is_held(range) && !is_being_gathered(range); };
  std::optional<Choice> best;
  std::pair<Drawbacks, PageKey> best_rank;
  for (const bool primary : {false, true}) {
    for (const Replica& replica : round_.mover.replicas_on(full, primary, may_move)) {
      for (const ShardEntry* to : takers) {
        if (!round_.has_memory_for(replica, *to) || !round_.chooser.accepts(*to, replica.range.size()))
          continue;
        const auto offer = round_.offer(*to->server, replica);
        if (!offer) continue;
        if (const std::pair rank{offer->drawbacks, replica.range.first}; !best || rank < best_rank) {
          best = {replica, to};
          best_rank = rank;
        }
      }
    }
  }
  return best;
}

std::optional<Fullness::Choice> Fullness::choose(Search search) {
  std::vector<const ServerEntry*> takers = round_.servers();
  const auto above_even = [&](const ServerEntry* server) { return fullness_of(server) - even_.of(*server); };
  std::ranges::stable_sort(takers, {}, above_even);
  std::vector<const ServerEntry*> givers(takers.rbegin(), takers.rend());
  const bool any_over = std::ranges::any_of(givers, [&](const ServerEntry* one) { return excess(*one) > 0; });
  const bool any_under =
      std::ranges::any_of(takers, [&](const ServerEntry* one) { return excess(*one) < 0; });
  if (!any_over && !any_under) {
    turn_ = 0;
    return std::nullopt;
  }
  // A move from above the band to below it counts twice, so those come first.
  if (search == Search::kBest) {
    std::erase_if(givers, [&](const ServerEntry* giver) {
      return any_over ? excess(*giver) <= 0 : above_even(giver) < 0;
    });
    std::erase_if(takers, [&](const ServerEntry* taker) {
      return any_under ? excess(*taker) >= 0 : above_even(taker) > 0;
    });
  }
  if (takers.empty()) return std::nullopt;
  std::rotate(takers.begin(), takers.begin() + static_cast<ptrdiff_t>(turn_ % takers.size()), takers.end());

  size_t effort = 0;
  for (const ServerEntry* taker : takers) {
    if (!round_.has_free_lane(*taker)) {
      delayed_ = true;
      continue;
    }
    for (const ServerEntry* giver : givers) {
      // The end of a move that is under way brings another try.
      if (delayed_ && effort >= capped(Pass::kStartMoves, kMostEffortWhileBusy)) return std::nullopt;
      if (!improves(*giver, *taker, 1)) continue;
      ++effort;
      if (search != Search::kAnyPartner && !has_mate_for(*giver, *taker)) continue;
      effort += kEffortOfPair;
      if (auto choice = choose_between(*giver, *taker, search)) return choice;
    }
    if (effort >= capped(Pass::kStartMoves, kMostEffort, 4)) {
      ++turn_;
      break;
    }
  }
  return std::nullopt;
}

std::optional<Fullness::Choice> Fullness::choose_between(const ServerEntry& giver, const ServerEntry& taker,
                                                         Search search) {
  const auto any = choose_run(giver, taker, search, [](Range /*range*/, bool /*primary*/) { return true; });
  if (!any) return std::nullopt;
  RegionShares shares(round_.term.table, taker, even_.copies_of(taker));
  const auto due = choose_run(giver, taker, search,
                              [&](Range range, bool primary) { return shares.is_due(range, primary); });
  return due ? due : any;
}

std::optional<Fullness::Choice> Fullness::choose_run(const ServerEntry& giver, const ServerEntry& taker,
                                                     Search search,
                                                     const std::function<bool(Range, bool)>& is_wanted) {
  std::optional<Choice> best;
  std::tuple<bool, Drawbacks, int64_t, uint64_t> best_rank;
  const bool primary_wanted = wants_primary(giver, taker);
  const auto consider = [&](const Replica& replica) {
    const auto offer = round_.offer(taker, replica);
    if (!offer || (offer->drawbacks.new_partner && search != Search::kAnyPartner)) return;
    if (!round_.has_memory_for(replica, *offer->shard)) {
      delayed_ = delayed_ || round_.awaits_count(*offer->shard);
      return;
    }
    if (!round_.can_start(replica, *offer->shard)) {
      delayed_ = true;
      return;
    }
    const std::tuple rank{replica.is_primary != primary_wanted, offer->drawbacks,
                          -static_cast<int64_t>(replica.holder->usage.planned_copies()), offer->shared};
    if (!best || rank < best_rank) {
      best = {replica, offer->shard};
      best_rank = rank;
    }
  };
  const auto consider_all = [&](const ShardEntry& shard, bool primary) {
    const auto may_move = [&](Range range) {
      return !round_.is_held(range) && improves(giver, taker, range.size()) && is_wanted(range, primary) &&
             !is_being_gathered(range);
    };
    std::ranges::for_each(round_.mover.replicas_on(shard, primary, may_move, cursor_), consider);
  };
  for (const ShardEntry* shard : giver.members) {
    consider_all(*shard, primary_wanted);
    if (search != Search::kBest) consider_all(*shard, !primary_wanted);
  }
  return best;
}

bool Fullness::is_being_gathered(Range range) {
  const Table& table = round_.term.table;
  const Range extent = table.extent_of(range.first);
  if (range == extent) return false;
  const auto [found, is_new] = split_extents_.try_emplace(extent.first);
  if (is_new) found->second = survey(extent);
  return found->second.has_strays || !found->second.is_home(table.runs().find(range.first)->value);
}

Fullness::SplitExtent Fullness::survey(Range extent) const {
  const Table& table = round_.term.table;
  round_.term.outbox.note("split_extent_surveyed");
  SplitExtent split{round_.home_of(extent)};
  const Placement* before = nullptr;
  table.runs().for_each(extent, [&](Range part, const Placement& run) {
    const bool is_hot_page =
        part.size() == 1 && run.primary != kNoShard && is_hot(round_, table.shard(run.primary), part.first);
    const bool is_due_home = !split.is_home(run) && !round_.is_held(part) && !is_hot_page;
    split.has_strays =
        split.has_strays || is_due_home || (before != nullptr && transition::can_fold(*before, run));
    before = &run;
  });
  return split;
}

bool Fullness::has_mate_for(const ServerEntry& giver, const ServerEntry& taker) const {
  return std::ranges::any_of(giver.partners, [&](const auto& partner) {
    return may_pair(round_.term.table.servers().at(partner.first), taker);
  });
}

/// A primary brings load with it, and a backup much less.
bool Fullness::wants_primary(const ServerEntry& giver, const ServerEntry& taker) const {
  if (round_.loads.rate(taker) > round_.fair_load(taker) && round_.fair_load(taker) > 0) return false;
  return primary_share(giver) > primary_share(taker);
}

bool Fullness::improves(const ServerEntry& giver, const ServerEntry& taker, uint64_t pages) const {
  constexpr double kRounding = 1e-3;
  const auto moved = static_cast<double>(pages);
  return &giver != &taker && std::abs(excess(giver, -moved)) + std::abs(excess(taker, moved)) + kRounding <
                                 std::abs(excess(giver)) + std::abs(excess(taker));
}

double Fullness::excess(const ServerEntry& server, double change) const {
  const double due = even_.copies_of(server);
  const double copies = static_cast<double>(server.usage.planned_copies()) + change;
  return copies - std::clamp(copies, due * (1 - kBand), due * (1 + kBand));
}

}  // namespace pagepool::directory
