// What Admin tells operators of the pool.
#include "directory/admin/admin.h"
#include "directory/planning/drain_conditions.h"
#include "directory/planning/exposure.h"
#include "directory/serving/doubts.h"

namespace pagepool::directory {
namespace {

constexpr size_t kMostMovesListed = 64;

Json text_or_null(std::string_view text) { return text.empty() ? Json() : Json(text); }

void add_troubled(Json& status, const Table& table, const std::string& trouble,
                  const absl::btree_map<uint32_t, uint64_t>& by_region) {
  uint64_t pages = 0;
  Json& names = status[trouble + "_regions"] = Json::array();
  for (const auto& [region, count] : by_region) {
    pages += count;
    names.push_back(table.regions().at(region).region.name);
  }
  status["pages_" + trouble] = pages;
}

absl::btree_map<uint32_t, uint64_t> unavailable_by_region(const Term& term) {
  absl::btree_map<uint32_t, uint64_t> counts = term.table.merging_by_region();
  for (const auto& [id, shard] : term.table.shards()) {
    if (shard.evicted()) continue;
    for (const WithheldPages& some : term.watch.contact(id).withheld) {
      if (term.table.regions().contains(some.region)) counts[some.region] += some.pages;
    }
  }
  return counts;
}

/// The servers that are away, or back without the latest memory, with a copy for which unavailable pages
/// wait.
Json awaited_servers(const Term& term) {
  const transition::Fates fate = term.fates();
  absl::btree_set<std::string> names;
  const auto add_if_away = [&](ShardId shard) {
    if (term.table.shards().contains(shard) &&
        (fate(shard) == transition::Fate::kAway || fate(shard) == transition::Fate::kOld))
      names.insert(term.table.shard(shard).server->name());
  };
  absl::btree_set<ShardId> short_of_backups;
  for (const auto& [id, shard] : term.table.shards()) {
    if (shard.evicted()) continue;
    for (const WithheldPages& some : term.watch.contact(id).withheld) {
      if (some.awaited.empty()) short_of_backups.insert(id);
      std::ranges::for_each(some.awaited, add_if_away);
    }
  }
  term.table.for_each_damaged([&](Range /*range*/, const Placement& run) {
    const Lineage& lineage = run.lineage;
    if (run.awaits_sources()) {
      add_if_away(lineage.survivor);
      add_if_away(lineage.former);
      std::ranges::for_each(lineage.partial_backups, add_if_away);
    } else if (run.has_one_copy() && short_of_backups.contains(run.primary)) {
      add_if_away(lineage.former);
    }
  });
  return std::vector(names.begin(), names.end());
}

const char* kind_of_move(const Placement& run) {
  if (run.phase() == Phase::kMerging) return "merge";
  if (run.has_one_copy()) return "repair";
  return run.target != kNoShard ? "primary" : "backup";
}

uint64_t reserve_missing_bytes(const Term& term) {
  const Table& table = term.table;
  const auto servers = servers_that_take_copies(table, nullptr);
  // Two servers keep no reserve, since a repair would have nowhere to go.
  if (servers.size() < 3) return 0;
  uint64_t most = 0;
  for (const auto& shortfall :
       {find_shortfall(table, servers, 0), find_shortfall_of_zones(servers, table.pages()),
        find_shortfall_of_zones(servers, written_pages(term), true)})
    most = std::max(most, shortfall ? shortfall->missing_bytes : 0);
  return most;
}

/// The absent servers on whose account pages may go without a backup that their own zone could give.
Json zone_bound_servers(const Term& term) {
  absl::btree_map<std::string_view, size_t> takers_by_zone;
  for (const ServerEntry* server : servers_that_take_copies(term.table, nullptr))
    ++takers_by_zone[server->zone()];
  absl::btree_set<std::string> names;
  term.table.for_each_damaged([&](Range /*range*/, const Placement& run) {
    const bool is_refused = term.table.member(run.incoming) != nullptr &&
                            term.now() < term.watch.contact(run.incoming).avoided_until;
    if ((!has_vacancy(run) && !is_refused) || run.primary == kNoShard) return;
    const std::string& zone = term.table.shard(run.primary).server->zone();
    for (const ShardId id : {run.lineage.former, run.lineage.survivor}) {
      const ServerEntry& absent = *term.table.shard(id).server;
      if (takers_by_zone[zone] > 1 && absent.zone() != zone && !names.contains(absent.name()) &&
          binds_zones(term, absent))
        names.insert(absent.name());
    }
  });
  return std::vector(names.begin(), names.end());
}

/// Those that were started with less memory than their copies have reserved.
Json servers_short_of_memory(const Table& table) {
  const auto is_short = [](const ShardEntry* shard) {
    return shard->usage.copies > shard->record.capacity_pages;
  };
  Json names = Json::array();
  for (const auto& [id, server] : table.servers()) {
    if (!server.record.profile.overcommit && std::ranges::any_of(server.members, is_short))
      names.push_back(server.name());
  }
  return names;
}

Json servers_that_report(const Term& term, bool Keeping::*trouble) {
  const auto says_so = [&](const ShardEntry* shard) {
    const std::optional<Keeping>& keeping = term.watch.contact(shard->id()).keeping;
    return keeping && (*keeping).*trouble;
  };
  Json names = Json::array();
  for (const auto& [id, server] : term.table.servers()) {
    if (std::ranges::any_of(server.members, says_so)) names.push_back(server.name());
  }
  return names;
}

/// They joined before the pool required zones.
Json servers_without_zones(const Term& term) {
  Json names = Json::array();
  for (const auto& [id, server] : term.table.servers()) {
    if (term.settings.require_zones && !server.members.empty() && term.guests_without_zones.contains(id))
      names.push_back(server.name());
  }
  return names;
}

}  // namespace

Json Admin::status(uint64_t roll_call) const {
  const Table& table = term_.table;
  const Json unconfirmed = unconfirmed_servers(roll_call);
  const std::string alert = planner_.health.alert();
  Json status{{"ok", true},
              {"leader", leader_name_},
              {"leads", true},
              {"pages", table.pages()},
              {"free_bytes", free_bytes()},
              {"pages_short_of_copies", table.damaged_pages() + table.copies_on_evicted_shards()},
              {"pages_in_one_zone", pages_in_one_zone(table)},
              {"pages_in_one_zone_unasked", pages_in_one_zone_unasked(term_)},
              {"zone_bound_servers", zone_bound_servers(term_)},
              {"reserve_missing_bytes", reserve_missing_bytes(term_)},
              {"roll_call", roll_call},
              {"grace_ms", term_.settings.grace() / 1ms},
              {"unconfirmed_servers", unconfirmed},
              {"sick_servers", Json::array()},
              {"missing_servers", Json::array()},
              {"servers_with_old_keys", servers_with_old_keys()},
              {"agents_with_old_keys", agents_with_old_keys()},
              {"servers_with_deleted_memory", servers_that_report(term_, &Keeping::is_deleted)},
              {"servers_with_foreign_files", servers_that_report(term_, &Keeping::has_foreign_file)},
              {"servers_without_zones", servers_without_zones(term_)},
              {"servers_short_of_memory", servers_short_of_memory(table)},
              {"bare_metal", term_.settings.bare_metal},
              {"evictions_stopped", alert.empty() ? Json() : Json(alert)},
              {"regions", table.regions().size()},
              {"hosts", table.clients().size()},
              {"hosts_limit", ClientService::kMostClients},
              {"evictions", table.totals().evictions},
              {"table_runs", table.runs().size()},
              {"table_index", table.totals().index},
              {"format", describe_format()},
              {"rebalance", describe_rebalancing()},
              {"servers", Json::array()},
              {"p99", Json::array()}};
  add_troubled(status, table, "unavailable", unavailable_by_region(term_));
  status["awaited_servers"] = status["pages_unavailable"] > 0 ? awaited_servers(term_) : Json::array();
  status["doubted_servers"] = doubted_servers(term_);
  add_troubled(status, table, "lost", table.lost_by_region());
  status["every_page_has_two_copies"] =
      unconfirmed.empty() && status["pages_short_of_copies"] == 0 && status["pages_lost"] == 0;
  add_moves(status);
  status.update(describe_absences());
  add_troubled(status, table, "corrupt", corrupt_.by_region());
  if (status["pages_corrupt"] > 0) status["every_page_has_two_copies"] = false;

  std::vector<const ServerEntry*> servers;
  for (const auto& [id, server] : table.servers()) servers.push_back(&server);
  // By length first, so that s10 follows s9.
  std::ranges::sort(servers, {}, [](const ServerEntry* server) {
    return std::pair(server->name().size(), server->name());
  });
  for (const ServerEntry* server : servers) {
    status["servers"].push_back(describe(*server, unconfirmed.empty()));
    if (counts_as_sick(*server)) status["sick_servers"].push_back(server->name());
    if (is_missing(*server)) status["missing_servers"].push_back(server->name());
  }
  for (const WaitSeries::Second& second : clients_.waits().seconds()) {
    // Each client reports at its own point of the second, so a part of one leaves some out.
    if (term_.now() - second.start < 1s) continue;
    status["p99"].push_back({{"age_s", (term_.now() - second.start) / 1s},
                             {"p99_us", second.waits.percentile_us(100)},
                             {"accesses", second.waits.accesses()}});
  }
  return status;
}

Json Admin::free_bytes() const {
  const std::optional<uint64_t> pages =
      room_for_new_pages(term_, servers_that_take_copies(term_.table, nullptr));
  return pages ? Json(*pages * kPageSize) : Json();
}

Json Admin::unconfirmed_servers(uint64_t roll_call) const {
  const auto is_confirmed = [&](const ShardEntry* shard) {
    const ShardId id = shard->id();
    return shard->usage.copies == 0 ||
           (term_.watch.is_ready(id) && term_.watch.contact(id).followed >= roll_call);
  };
  Json names = Json::array();
  for (const auto& [id, server] : term_.table.servers()) {
    if (!std::ranges::all_of(server.members, is_confirmed)) names.push_back(server.name());
  }
  std::sort(names.begin(), names.end());  // The table has them in the order in which they first joined.
  return names;
}

bool Admin::is_missing(const ServerEntry& server) const {
  if (server.record.declared_dead || term_.stays_drained(server) ||
      server.record.absence.step == AbsenceStep::kAway)
    return false;
  // One without copies has no partner to accuse it, so it stays a member for a while after its end.
  const auto is_gone = [&](const ShardEntry* shard) { return term_.watch.has_lost_touch(shard->id()); };
  return server.members.empty() || state_of(server) == "joining" ||
         std::ranges::any_of(server.members, is_gone);
}

bool Admin::counts_as_sick(const ServerEntry& server) const {
  return server.is_sick() || (server.record.health.reason != SickReason::kNone && is_missing(server));
}

void Admin::add_moves(Json& status) const {
  const Table& table = term_.table;
  size_t count = 0;
  Json& moves = status["moves"] = Json::array();
  const auto add = [&](Range range, const Placement& run) {
    const ShardId to = run.target != kNoShard ? run.target : run.incoming;
    const bool waits = to == kNoShard || run.awaits_sources();
    if (waits || ++count > kMostMovesListed) return;
    const auto move = move_of(run);
    moves.push_back({{"kind", kind_of_move(run)},
                     {"region", table.regions().at(region_of(range.first)).region.name},
                     {"first_page", page_of(range.first)},
                     {"pages", range.size()},
                     {"from", name_of(move ? move->from : run.primary)},
                     {"to", name_of(to)}});
  };
  table.moves().for_each(kEverything,
                         [&](Range range, const Move& /*move*/) { table.runs().for_each(range, add); });
  table.for_each_damaged(add);
  status["moves_in_flight"] = count;
}

std::string_view Admin::state_of(const ServerEntry& server, bool confirmed) const {
  if (server.members.empty()) return "down";
  if (server.is_draining())
    return confirmed && planner_.drainer.is_safe_to_switch_off(server) ? "drained" : "draining";
  if (server.is_sick()) return "sick";
  if (planner_.chooser.is_on_trial(server)) return "joining";
  const auto has_joined = [&](const ShardEntry* shard) {
    const Contact& contact = term_.watch.contact(shard->id());
    return contact.proven || !contact.seen;
  };
  if (!server.is_complete() || !std::ranges::all_of(server.members, has_joined)) return "joining";
  return stopping_of(server) == Stopping::kNo ? "up" : "stopping";
}

Stopping Admin::stopping_of(const ServerEntry& server) const {
  return server.members.empty() ? Stopping::kNo : term_.watch.contact(server.members.front()->id()).stopping;
}

Json Admin::describe(const ServerEntry& server, bool confirmed) const {
  const ShardProfile& profile = server.record.profile;
  uint64_t held = 0;
  uint64_t sent = 0;
  for (const ShardEntry* shard : server.members) {
    held += term_.watch.contact(shard->id()).pages_held;
    sent += term_.watch.contact(shard->id()).pages_sent.value_or(0);
  }
  const auto capacity = static_cast<double>(server.capacity);
  return {{"name", server.name()},
          {"state", state_of(server, confirmed)},
          {"zone", profile.zone},
          {"address", format_address(server.address())},
          {"shards", profile.shards},
          {"membership", server.members.empty() ? Json() : Json(raw(server.members.front()->id()))},
          {"in_touch", term_.watch.is_in_touch(server)},
          {"copies", copies_left_on(server)},
          {"primaries", server.usage.primaries},
          {"capacity_pages", server.capacity},
          {"fullness", capacity > 0 ? static_cast<double>(server.usage.copies) / capacity : 0},
          {"pages_held", held},
          {"pages_sent", sent},
          {"accesses_per_s", std::llround(planner_.loads.rate(server))},
          {"sickness", describe_sickness(server)},
          {"throttled", planner_.health.throttling().is_throttled(server)},
          {"drain_cancels", server.record.drain_cancels},
          {"drain", server.is_draining() ? describe(server, server.record.drain, confirmed) : Json()}};
}

Json Admin::describe_sickness(const ServerEntry& server) const {
  if (!counts_as_sick(server)) return {};
  return {{"reason", directory::name_of(server.record.health.reason)},
          {"explanation", explain(server)},
          {"strikes", server.record.health.sick_count},
          {"probation_left_s",
           std::chrono::ceil<std::chrono::seconds>(planner_.health.probation_left(server)).count()}};
}

Json Admin::describe(const ServerEntry& server, const DrainOrder& order, bool confirmed) const {
  DrainProgress progress = server.is_draining() ? planner_.drainer.progress(server) : DrainProgress{};
  const uint64_t left = copies_left_to_send(server, progress.pages_sent);
  if (left == 0 && !confirmed) progress.blocked = "waiting to hear from every server that holds copies";
  const auto seconds_left = progress.forecast.seconds_left();
  const auto limit = progress.forecast.limit();
  const auto limiting = limit ? term_.table.servers().find(limit->server) : term_.table.servers().end();
  return {{"copies_total", std::max(order.copies, left)},
          {"copies_left", left},
          {"copies_sent", progress.pages_sent},
          {"bytes_per_s", std::llround(progress.forecast.pages_per_second() * kPageSize)},
          {"seconds_left", seconds_left ? Json(std::llround(std::ceil(*seconds_left))) : Json()},
          {"limit", limit ? Json(to_string(limit->bottleneck)) : Json()},
          {"limit_server", limiting != term_.table.servers().end() ? Json(limiting->second.name()) : Json()},
          {"rate", order.bytes_per_second},
          {"batch", order.batch},
          {"paused", order.paused},
          {"allow_same_zone", order.allow_same_zone},
          {"use_reserve", order.use_reserve},
          {"until_restart", order.until_restart},
          {"replacement", text_or_null(order.replacement)},
          {"safe_to_switch_off", confirmed && planner_.drainer.is_safe_to_switch_off(server)},
          {"blocked", text_or_null(progress.blocked)}};
}

Json Admin::describe(Range range, const Placement& run) const {
  const char* const trouble = run.condition == Condition::kLost ? "lost" : "unavailable";
  return {{"primary", name_of(run.primary)},
          {"backup", name_of(run.backup)},
          {"incoming", name_of(run.incoming)},
          {"target", name_of(run.target)},
          {"epoch", raw(run.epoch)},
          {"condition", run.condition == Condition::kServed ? "served" : trouble},
          {"first_page", page_of(range.first)},
          {"pages", range.size()}};
}

Json Admin::describe_rebalancing() const {
  const RebalanceOrder& order = term_.table.rebalance();
  return {{"enabled", order.enabled},
          {"paused", order.paused},
          {"rate", order.bytes_per_second},
          {"active", planner_.balancer.is_active()},
          {"copies_moved", planner_.balancer.copies_moved()}};
}

Json Admin::name_of(ShardId shard) const {
  return shard == kNoShard ? Json() : Json(term_.table.shard(shard).server->name());
}

}  // namespace pagepool::directory
