// The commands that move copies, and what they refuse.
#include <fmt/core.h>

#include "directory/admin/admin.h"
#include "directory/planning/drain_conditions.h"
#include "directory/planning/zones.h"
#include "directory/serving/pool_stop.h"

namespace pagepool::directory {
namespace {

constexpr size_t kMostPins = 65536;
constexpr std::string_view kReserveAdvice =
    ". With --use-reserve every page keeps two copies, but the next failure may not be repaired";
constexpr std::string_view kSameZoneAdvice =
    ". With --allow-same-zone it goes ahead, and that zone's failure would lose data";

std::string names_of(std::span<const ServerEntry* const> servers) {
  std::string names;
  for (const ServerEntry* server : servers) names += (names.empty() ? "" : ", ") + server->name();
  return names;
}

void refuse_for(const std::optional<Shortfall>& shortfall, bool use_reserve, std::string_view what) {
  if (!forbids(shortfall, use_reserve)) return;
  throw Rejection(
      "no_space",
      fmt::format("{}: {}{}", what, shortfall->explanation, shortfall->only_of_reserve ? kReserveAdvice : ""),
      shortfall->missing_bytes);
}

template <typename Order>
std::string describe_pace(const Order& order) {
  const std::string limit =
      order.bytes_per_second == 0 ? "" : fmt::format(", at most {} bytes a second", order.bytes_per_second);
  return limit + (order.paused ? ", paused" : "");
}

std::string describe_order(const ServerEntry& server, const DrainOrder& order) {
  return fmt::format("draining {}{}{}{}", server.name(), order.replacement.empty() ? "" : " onto ",
                     order.replacement, describe_pace(order));
}

}  // namespace

Json Admin::move(const Fields& fields) {
  fields.allow({"region", "page", "to", "allow_same_zone"});
  const PageKey key = find_page(fields);
  const ServerEntry& to = find_server(fields.text("to"));
  const Placement& run = term_.table.runs().find(key)->value;
  const auto is_there = [&](ShardId shard) {
    return shard != kNoShard && term_.table.shard(shard).server == &to;
  };
  if (run.condition == Condition::kLost) throw Rejection("refused", "the page is lost");
  if (is_there(run.backup)) throw Rejection("refused", fmt::format("{} holds the page's backup", to.name()));
  if (is_there(run.target)) return {{"done", false}};
  if (is_there(run.primary) && transition::is_idle(run)) return {{"done", true}};
  if (!to.takes_copies()) throw Rejection("refused", fmt::format("{} is {}", to.name(), state_of(to)));
  const auto is_in_zone = [&](ShardId shard) {
    return shard != kNoShard && term_.table.shard(shard).server->zone() == to.zone();
  };
  if (is_in_zone(run.backup) && !is_in_zone(run.primary) && !fields.flag_or("allow_same_zone", false)) {
    throw Rejection("refused", fmt::format("the page's backup is in zone {}, as {} is{}", to.zone(),
                                           to.name(), kSameZoneAdvice));
  }
  if (term_.table.pins().size() >= kMostPins)
    throw Rejection("refused", "too many pages were moved by hand lately");
  if (!to.record.profile.overcommit && to.is_complete() && to.usage.copies >= to.capacity) {
    throw Rejection("no_space", fmt::format("{} is full", to.name()), kPageSize);
  }
  if (!planner_.move_by_hand(key, to))
    throw Rejection("busy", "the page or the server is busy with other copies");
  term_.add_event("page_moved",
                  fmt::format("moving page {} of {} to {}", page_of(key), fields.text("region"), to.name()));
  return {{"done", false}};
}

Admin::Servers Admin::find_servers(const Fields& fields) const {
  if (std::ranges::count(std::array{fields.has("server"), fields.has("servers"), fields.has("zone")}, true) >
      1)
    throw Rejection("invalid", R"(give one of "server", "servers" and "zone")");
  Servers found;
  if (fields.has("zone")) {
    const std::string zone = fields.text("zone");
    for (const auto& [id, server] : term_.table.servers()) {
      // One that is down may be back in a moment.
      if (server.zone() == zone && (!server.record.declared_dead || server.is_draining()))
        found.push_back(&server);
    }
    if (found.empty()) throw Rejection("not_found", fmt::format("no server is up in zone {}", zone));
    return found;
  }
  for (const std::string& name :
       fields.has("servers") ? fields.texts("servers") : std::vector{fields.text("server")}) {
    if (std::ranges::count(found, &find_server(name)) == 0) found.push_back(&find_server(name));
  }
  return found;
}

DrainOrder Admin::order_for(const ServerEntry& server, const Fields& fields) const {
  if (fields.number_or("process", server.record.process) != server.record.process)
    throw Rejection("refused", fmt::format("another process has taken over the name {}", server.name()));
  if (fields.number_or("drain_cancels", server.record.drain_cancels) != server.record.drain_cancels)
    throw Rejection("refused", fmt::format("the drain of {} has been cancelled since", server.name()));
  if (fields.flag_or("existing", false) && !server.is_draining()) {
    throw Rejection("refused", fmt::format("{} is not draining", server.name()));
  }
  DrainOrder order = server.record.drain;
  order.paused = fields.flag_or("paused", order.paused);
  order.allow_same_zone = fields.flag_or("allow_same_zone", order.allow_same_zone);
  order.bytes_per_second = fields.number_or("rate", order.bytes_per_second);
  order.batch = static_cast<uint32_t>(std::min<uint64_t>(fields.number_or("batch", order.batch), UINT32_MAX));
  order.use_reserve = fields.flag_or("use_reserve", order.use_reserve);
  if (fields.has("replacement")) order.replacement = find_server(fields.text("replacement")).name();
  // An operator may be told that it is safe, so whatever one has touched lasts.
  order.until_restart = fields.has("process") && (!order.active || order.until_restart);
  if (!std::exchange(order.active, true)) order.copies = copies_left_on(server);
  return order;
}

void Admin::check_plan(const Plan& plan, bool afresh) const {
  Servers leaving;
  bool use_reserve = true;
  bool allow_same_zone = true;
  for (const auto& [server, order] : plan) {
    const bool is_redirected = order.replacement != server->record.drain.replacement;
    if (server->is_draining() && !is_redirected && !afresh) continue;
    if (!order.replacement.empty()) check_replacement(*server, order);
    leaving.push_back(server);
    use_reserve = use_reserve && order.use_reserve;
    allow_same_zone = allow_same_zone && order.allow_same_zone;
  }
  if (std::ranges::all_of(leaving, [](const ServerEntry* server) { return copies_left_on(*server) == 0; }))
    return;
  if (is_stopped(term_.table)) throw Rejection("refused", "the pool is stopped");
  refuse_for(shortfall_without(term_, leaving, allow_same_zone), use_reserve,
             "the pool does not fit without " + names_of(leaving));
  if (!allow_same_zone) check_zones_without(leaving);
}

// All begin in one step or none does, so no copy goes to a server that is about to be emptied too.
Json Admin::drain(const Fields& fields) {
  fields.allow({"server", "servers", "zone", "replacement", "rate", "batch", "paused", "dry_run", "existing",
                "use_reserve", "allow_same_zone", "process", "drain_cancels"});
  if (fields.has("replacement") && !fields.has("server"))
    throw Rejection("invalid", "a replacement stands in for one server");
  Plan plan;
  for (const ServerEntry* server : find_servers(fields))
    plan.emplace_back(server, order_for(*server, fields));
  const bool dry_run = fields.flag_or("dry_run", false);
  check_plan(plan, dry_run && !fields.has("process"));
  for (const auto& [server, order] : plan) {
    if (dry_run || order == server->record.drain) continue;
    term_.add_event(server->is_draining() ? "drain_changed" : "drain_started",
                    describe_order(*server, order));
    planner_.drainer.set_order(*server, order);
  }
  const bool confirmed = unconfirmed_servers(0).empty();
  Json drains = Json::object();
  uint64_t copies = 0;
  for (const auto& [server, order] : plan) {
    drains[server->name()] = describe(*server, order, confirmed);
    copies += copies_left_on(*server);
  }
  if (fields.has("server")) return {{"drain", drains.front()}, {"copies", copies}};
  return {{"drains", drains}, {"copies", copies}};
}

void Admin::check_replacement(const ServerEntry& server, const DrainOrder& order) const {
  const ServerEntry& replacement = find_server(order.replacement);
  if (&replacement == &server) throw Rejection("invalid", "a server cannot replace itself");
  if (!replacement.takes_copies())
    throw Rejection("refused", fmt::format("{} is {}", replacement.name(), state_of(replacement)));
  if (!replacement.is_complete())
    throw Rejection("busy", fmt::format("some shards of {} have yet to join", replacement.name()));
  uint64_t crowded = 0;
  for (const auto& [id, pages] : server.whole_pairs) {
    const ServerEntry& mate = term_.table.servers().at(id);
    if (&mate != &replacement && mate.zone() == replacement.zone() && mate.zone() != server.zone())
      crowded += pages;
  }
  if (crowded > 0 && !order.allow_same_zone) {
    throw Rejection(
        "no_space",
        fmt::format("{} is in zone {}, where {} of the pages on {} have their other copy{}",
                    replacement.name(), replacement.zone(), crowded, server.name(), kSameZoneAdvice),
        crowded * kPageSize);
  }
  refuse_for(shortfall_of_replacement(term_, server, replacement), order.use_reserve,
             fmt::format("the copies on {} do not fit", server.name()));
}

void Admin::check_zones_without(const Servers& leaving) const {
  const Crowding crowding = crowding_after_drains(term_.table, leaving);
  // Other drains may have been allowed to crowd a zone.
  const bool is_new = !std::ranges::all_of(leaving, &ServerEntry::is_draining);
  if (crowding.pages <= (is_new ? crowding_after_drains(term_.table, {}).pages : 0)) return;
  throw Rejection("no_space",
                  fmt::format("without {}, at least {} pages would have both copies in zone {}, because no "
                              "other zone has room for them{}",
                              names_of(leaving), crowding.pages, crowding.zone, kSameZoneAdvice),
                  crowding.pages * kPageSize);
}

Json Admin::cancel_drain(const Fields& fields) {
  fields.allow({"server", "servers", "zone"});
  const Servers servers = find_servers(fields);
  for (const ServerEntry* server : servers) {
    if (stopping_of(*server) == Stopping::kForGood && term_.watch.is_in_touch(*server)) {
      throw Rejection("refused",
                      fmt::format("systemd is stopping {}, and cannot take that back. Start it again once it "
                                  "has ended. Meanwhile its drain can be slowed or paused",
                                  server->name()));
    }
  }
  for (const ServerEntry* server : servers) {
    // A server that has been told to stop may still be asking for a drain, and learns from this to give up.
    ServerRecord record = server->record;
    ++record.drain_cancels;
    term_.record(record);
    if (!server->is_draining()) continue;
    term_.add_event("drain_cancelled", fmt::format("{} takes copies again", server->name()));
    planner_.drainer.set_order(*server, {});
  }
  return Json::object();
}

Json Admin::rebalance(const Fields& fields) {
  fields.allow({"enabled", "paused", "rate", "now"});
  const RebalanceOrder& old = term_.table.rebalance();
  const bool now = fields.flag_or("now", false);
  const RebalanceOrder order{fields.flag_or("enabled", old.enabled), fields.flag_or("paused", old.paused),
                             fields.number_or("rate", old.bytes_per_second), old.now};
  if (now && order.paused) throw Rejection("refused", "rebalancing is paused");
  if (order != old) {
    term_.add_event("rebalance_changed",
                    fmt::format("rebalancing is {}{}", order.enabled ? "on" : "off", describe_pace(order)));
    planner_.balancer.set_order(order);
  }
  if (now) planner_.balancer.run_now();
  return {{"rebalance", describe_rebalancing()}};
}

}  // namespace pagepool::directory
