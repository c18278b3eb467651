#include "directory/balancing/hot_spots.h"

namespace pagepool::directory {
namespace {

// As parts of a server's fair load.
constexpr double kOverloaded = 1.3;
constexpr double kReplaced = 1.15;
constexpr double kHotPage = 0.02;
constexpr double kWarmExtent = 0.002;

// As parts of a shard's. They are wider, since its load is that of fewer extents, and varies more.
constexpr double kOverloadedShard = 2;
constexpr double kRelievedShard = 1.5;

constexpr size_t kMostMovesPerServer = 32;

}  // namespace

bool is_hot(const Round& round, const ShardEntry& shard, PageKey key) {
  const Loads::Rates& pages = round.loads.of(shard.id()).hot_pages;
  const auto found = pages.find(key);
  const double fair = round.fair_load(*shard.server);
  return fair > 0 && found != pages.end() && found->second >= kHotPage * fair;
}

bool HotSpots::run() {
  if (plan_.empty()) plan();
  const bool had_plan = !plan_.empty();
  for (Spot& spot : plan_) spot.range = start(spot);
  std::erase_if(plan_, [](const Spot& spot) { return spot.range.empty(); });
  if (had_plan) overloaded_since_.clear();
  return had_plan;
}

void HotSpots::forget() {
  overloaded_since_.clear();
  plan_.clear();
}

void HotSpots::plan() {
  const Term& term = round_.term;
  const bool hurried = std::exchange(hurried_, false);
  Estimates estimates;
  for (const ServerEntry* server : round_.servers()) {
    for (const ShardEntry* shard : server->members)
      estimates[shard->id()] = round_.loads.of(shard->id()).rate;
  }
  for (const ServerEntry* server : round_.servers()) {
    const ServerId id = server->record.id;
    const Shards busiest(
        std::ranges::max_element(server->members, {},
                                 [&](const ShardEntry* shard) { return estimates[shard->id()]; }),
        1);
    const bool by_one_shard = strain(busiest, estimates) > kOverloadedShard && server->members.size() > 1;
    const bool as_a_whole = strain(server->members, estimates) > kOverloaded;
    if (!by_one_shard && !as_a_whole) {
      overloaded_since_.erase(id);
      continue;
    }
    const Instant since = overloaded_since_.try_emplace(id, term.now()).first->second;
    if (!hurried && term.now() - since < std::max(2 * term.settings.rebalance_delay, Loads::kLag)) continue;
    // The shard comes first: its other pages wait for its thread, while its siblings' may be idle.
    const size_t planned = plan_.size();
    if (by_one_shard) relieve(busiest, kRelievedShard, estimates);
    if (as_a_whole && plan_.size() == planned) relieve(server->members, kReplaced, estimates);
  }
}

double HotSpots::strain(Shards shards, Estimates& estimates) const {
  const ServerEntry& server = *shards.front()->server;
  const double fair = round_.fair_load(server) * static_cast<double>(shards.size()) /
                      static_cast<double>(server.members.size());
  double load = 0;
  for (const ShardEntry* shard : shards) load += estimates[shard->id()];
  return fair == 0 ? 0 : load / fair;
}

void HotSpots::relieve(Shards shards, double to_strain, Estimates& estimates) {
  RangeSet taken;
  for (Spot spot : find_spots(shards)) {
    if (strain(shards, estimates) <= to_strain || taken.size() == kMostMovesPerServer) break;
    const auto* earlier = taken.first_from(spot.range.first);
    // What an extent is worth without a page that has gone will show in the next measurement.
    if (earlier != nullptr && earlier->range.overlaps(spot.range)) continue;
    const ShardEntry* taker = find_taker(spot, estimates);
    if (taker == nullptr) continue;
    spot.to = taker->record.server;
    estimates[spot.from] -= spot.rate;
    estimates[taker->id()] += spot.rate;
    taken.assign(spot.range, {});
    plan_.push_back(spot);
  }
}

/// Single pages first, since they cost next to nothing to move, and the hottest of each kind first.
std::vector<HotSpots::Spot> HotSpots::find_spots(Shards shards) const {
  const Table& table = round_.term.table;
  std::vector<Spot> spots;
  for (const ShardEntry* shard : shards) {
    const Loads::OfShard& load = round_.loads.of(shard->id());
    for (const auto& [key, rate] : load.hot_pages) {
      if (is_hot(round_, *shard, key)) spots.push_back({only(key), shard->id(), rate});
    }
    for (const auto& [key, rate] : load.extents) {
      if (rate < kWarmExtent * round_.fair_load(*shard->server) || table.usable_run_at(key) == nullptr)
        continue;
      const Range extent = table.extent_of(key);
      Range largest;
      table.runs().for_each(extent, [&](Range range, const Placement& run) {
        if (run.primary == shard->id() && range.size() > largest.size()) largest = range;
      });
      const double share = static_cast<double>(largest.size()) / static_cast<double>(extent.size());
      if (!largest.empty()) spots.push_back({largest, shard->id(), rate * share});
    }
  }
  std::ranges::stable_sort(spots, {},
                           [](const Spot& spot) { return std::pair(spot.range.size() > 1, -spot.rate); });
  return spots;
}

std::optional<Replica> HotSpots::replica_of(const Spot& spot) const {
  auto replica = round_.mover.replica_at(spot.range.first, true);
  if (!replica || replica->holder->id() != spot.from || !replica->range.covers(spot.range))
    return std::nullopt;
  if (round_.is_held(spot.range)) return std::nullopt;
  replica->range = spot.range;
  return replica;
}

const ShardEntry* HotSpots::find_taker(const Spot& spot, Estimates& estimates) const {
  const auto replica = replica_of(spot);
  if (!replica) return nullptr;
  const ShardEntry* best = nullptr;
  std::pair<bool, double> best_rank;
  for (const ServerEntry* server : round_.servers()) {
    const double added = spot.rate / round_.fair_load(*server);
    const double after = strain(server->members, estimates) + added;
    const auto offer = after <= kReplaced ? round_.offer(*server, *replica) : std::nullopt;
    if (!offer || round_.pages_that_fit(*replica, *offer->shard) < spot.range.size() ||
        strain({&offer->shard, 1}, estimates) + added * static_cast<double>(server->members.size()) >
            kOverloadedShard)
      continue;
    if (const std::pair rank{offer->drawbacks.new_partner, after}; best == nullptr || rank < best_rank) {
      best = offer->shard;
      best_rank = rank;
    }
  }
  return best;
}

Range HotSpots::start(const Spot& spot) {
  const auto& servers = round_.servers();
  const auto taker =
      std::ranges::find(servers, spot.to, [](const ServerEntry* server) { return server->record.id; });
  const auto replica = replica_of(spot);
  if (taker == servers.end() || !replica || !round_.term.watch.is_ready(spot.from)) return {};
  const auto offer = round_.offer(**taker, *replica);
  if (!offer || !round_.term.watch.is_ready(replica->mate->id())) return {};
  if (round_.pages_that_fit(*replica, *offer->shard) < spot.range.size()) return {};
  // One at a time, however short: every client may hold a hot page, and each must be told.
  if (!round_.mover.can_send(*replica, 1) || !round_.can_start(*replica, *offer->shard)) return spot.range;
  round_.term.outbox.note(spot.range.size() == 1 ? "hot_page_moved" : "hot_extent_moved");
  const Range rest = round_.start(*replica, *offer->shard);
  round_.hold({spot.range.first, rest.first});
  return rest;
}

}  // namespace pagepool::directory
