// The commands that move copies, and what they refuse.
#include <fmt/core.h>

#include "directory/admin/admin.h"
#include "directory/planning/capacity.h"
#include "directory/planning/zones.h"

namespace pagepool::directory {
namespace {

constexpr size_t kMostPins = 65536;
constexpr std::string_view kReserveAdvice =
    ". With --use-reserve every page keeps two copies, but the next failure may not be repaired";
constexpr std::string_view kSameZoneAdvice =
    ". With --allow-same-zone it goes ahead, and that zone's failure would lose data";

}  // namespace

Json Admin::move(const Fields& fields) {
  fields.allow({"region", "page", "to", "allow_same_zone"});
  const PageKey key = find_page(fields);
  const ServerEntry& to = find_server(fields.text("to"));
  const Placement& run = term_.table.runs().find(key)->value;
  const auto is_there = [&](NodeId node) { return node != kNoNode && term_.table.node(node).server == &to; };
  if (run.condition == Condition::kLost) throw Rejection("refused", "the page is lost");
  if (is_there(run.backup)) throw Rejection("refused", fmt::format("{} holds the page's backup", to.name()));
  if (is_there(run.target)) return {{"done", false}};
  if (is_there(run.primary) && transition::is_idle(run)) return {{"done", true}};
  if (!to.takes_copies()) throw Rejection("refused", fmt::format("{} is {}", to.name(), state_of(to)));
  const auto is_in_zone = [&](NodeId node) {
    return node != kNoNode && term_.table.node(node).server->zone() == to.zone();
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
  return {{"done", false}};
}

Json Admin::drain(const Fields& fields) {
  fields.allow({"server", "replacement", "rate", "batch", "paused", "dry_run", "existing", "use_reserve",
                "allow_same_zone", "process"});
  const ServerEntry& server = find_server(fields.text("server"));
  if (fields.number_or("process", server.record.process) != server.record.process)
    throw Rejection("refused", fmt::format("another process has taken over the name {}", server.name()));
  const bool dry_run = fields.flag_or("dry_run", false);
  if (fields.flag_or("existing", false) && !server.is_draining()) {
    throw Rejection("refused", fmt::format("{} is not draining", server.name()));
  }
  DrainOrder order = server.record.drain;
  order.paused = fields.flag_or("paused", order.paused);
  order.allow_same_zone = fields.flag_or("allow_same_zone", order.allow_same_zone);
  order.bytes_per_second = fields.number_or("rate", order.bytes_per_second);
  order.batch = static_cast<uint32_t>(std::min<uint64_t>(fields.number_or("batch", order.batch), UINT32_MAX));
  if (fields.has("replacement") && fields.text("replacement") != order.replacement) {
    order.replacement = fields.text("replacement");
    check_replacement(server, order.replacement);
  }
  if (!order.active) {
    if (server.members.empty()) throw Rejection("refused", fmt::format("{} is down", server.name()));
    check_room_without(server, fields.flag_or("use_reserve", false));
    if (!order.allow_same_zone) check_zones_without(server);
    order.active = true;
    order.copies = copies_left_on(server);
  }
  if (!dry_run && order != server.record.drain) planner_.drainer.set_order(server, order);
  return {{"drain", describe(server, order, unconfirmed_servers(0).empty())},
          {"copies", copies_left_on(server)}};
}

void Admin::check_replacement(const ServerEntry& server, const std::string& name) const {
  const ServerEntry& replacement = find_server(name);
  if (&replacement == &server) throw Rejection("invalid", "a server cannot replace itself");
  if (!replacement.takes_copies())
    throw Rejection("refused", fmt::format("{} is {}", name, state_of(replacement)));
}

void Admin::check_room_without(const ServerEntry& server, bool use_reserve) const {
  const auto shortfall = find_shortfall(term_.table, servers_that_take_copies(term_.table, &server), 0);
  if (!shortfall || server.usage.copies == 0 || (shortfall->only_of_reserve && use_reserve)) return;
  throw Rejection("no_space",
                  fmt::format("the pool does not fit without {}: {}{}", server.name(), shortfall->explanation,
                              shortfall->only_of_reserve ? kReserveAdvice : ""),
                  shortfall->missing_bytes);
}

void Admin::check_zones_without(const ServerEntry& server) const {
  const Crowding crowding = crowding_after_drains(term_.table, &server);
  if (crowding.pages <= crowding_after_drains(term_.table, nullptr).pages) return;
  throw Rejection("no_space",
                  fmt::format("without {}, at least {} pages would have both copies in zone {}, because no "
                              "other zone has room for them{}",
                              server.name(), crowding.pages, crowding.zone, kSameZoneAdvice),
                  crowding.pages * kPageSize);
}

Json Admin::cancel_drain(const Fields& fields) {
  fields.allow({"server"});
  const ServerEntry& server = find_server(fields.text("server"));
  if (server.is_draining()) planner_.drainer.set_order(server, {});
  return Json::object();
}

Json Admin::rebalance(const Fields& fields) {
  fields.allow({"enabled", "paused", "rate", "now"});
  const RebalanceOrder& old = term_.table.rebalance();
  const bool now = fields.flag_or("now", false);
  const RebalanceOrder order{fields.flag_or("enabled", old.enabled), fields.flag_or("paused", old.paused),
                             fields.number_or("rate", old.bytes_per_second)};
  if (now && order.paused) throw Rejection("refused", "rebalancing is paused");
  if (order != old) planner_.balancer.set_order(order);
  if (now) planner_.balancer.run_now();
  return {{"rebalance", describe_rebalancing()}};
}

}  // namespace pagepool::directory
