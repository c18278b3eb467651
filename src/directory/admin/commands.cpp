#include <fmt/core.h>

#include <charconv>

#include "directory/admin/admin.h"
#include "directory/planning/capacity.h"

namespace pagepool::directory {
namespace {

constexpr size_t kMostPins = 65536;

bool takes_copies(const ServerEntry& server) { return !server.members.empty() && !server.is_draining(); }

}  // namespace

Json Admin::call(const std::string& text) {
  try {
    Json reply = run(Fields(text));
    reply["ok"] = true;
    return reply;
  } catch (const Rejection& rejection) {
    return rejection.reply();
  }
}

Json Admin::run(const Fields& fields) {
  const std::string command = fields.text("command");
  if (command == "locate") return locate(fields);
  if (command == "layout") return layout(fields);
  if (command == "move") return move(fields);
  if (command == "drain") return drain(fields);
  if (command == "cancel_drain") return cancel_drain(fields);
  if (command == "rebalance") return rebalance(fields);
  if (command == "hosts") return hosts(fields);
  if (command == "fence") return fence(fields);
  if (command == "declare_dead") return declare_dead(fields);
  if (command != "status") throw Rejection("invalid", fmt::format("there is no command \"{}\"", command));
  fields.allow({});
  return status();
}

Json Admin::locate(const Fields& fields) const {
  fields.allow({"region", "page"});
  const auto& [range, run] = *term_.table.runs().find(find_page(fields));
  return describe(range, run);
}

Json Admin::layout(const Fields& fields) const {
  fields.allow({"region"});
  Json runs = Json::array();
  term_.table.runs().for_each(keys_of(find_region(fields.text("region"))),
                              [&](Range range, const Placement& run) {
                                runs.push_back({{"first_page", page_of(range.first)},
                                                {"pages", range.size()},
                                                {"primary", name_of(run.primary)},
                                                {"backup", name_of(run.backup)}});
                              });
  return {{"runs", std::move(runs)}};
}

Json Admin::move(const Fields& fields) {
  fields.allow({"region", "page", "to"});
  const PageKey key = find_page(fields);
  const ServerEntry& to = find_server(fields.text("to"));
  const Placement& run = term_.table.runs().find(key)->value;
  const auto is_there = [&](NodeId node) { return node != kNoNode && term_.table.node(node).server == &to; };
  if (run.condition == Condition::kLost) throw Rejection("refused", "the page is lost");
  if (is_there(run.backup)) throw Rejection("refused", fmt::format("{} holds the page's backup", to.name()));
  if (is_there(run.target)) return {{"done", false}};
  if (is_there(run.primary) && transition::is_idle(run)) return {{"done", true}};
  if (!takes_copies(to)) throw Rejection("refused", fmt::format("{} is {}", to.name(), state_of(to)));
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
  fields.allow({"server", "replacement", "rate", "batch", "paused", "dry_run", "existing"});
  const ServerEntry& server = find_server(fields.text("server"));
  const bool dry_run = fields.flag_or("dry_run", false);
  if (fields.flag_or("existing", false) && !server.is_draining()) {
    throw Rejection("refused", fmt::format("{} is not draining", server.name()));
  }
  DrainOrder order = server.record.drain;
  order.paused = fields.flag_or("paused", order.paused);
  order.bytes_per_second = fields.number_or("rate", order.bytes_per_second);
  order.batch = static_cast<uint32_t>(std::min<uint64_t>(fields.number_or("batch", order.batch), UINT32_MAX));
  if (fields.has("replacement") && fields.text("replacement") != order.replacement) {
    order.replacement = fields.text("replacement");
    check_replacement(server, order.replacement);
  }
  if (!order.active) {
    if (server.members.empty()) throw Rejection("refused", fmt::format("{} is down", server.name()));
    check_room_without(server);
    order.active = true;
    order.copies = copies_left_on(server);
  }
  if (!dry_run && order != server.record.drain) planner_.drainer.set_order(server, order);
  return {{"drain", describe(server, order)}, {"copies", copies_left_on(server)}};
}

void Admin::check_replacement(const ServerEntry& server, const std::string& name) const {
  const ServerEntry& replacement = find_server(name);
  if (&replacement == &server) throw Rejection("invalid", "a server cannot replace itself");
  if (!takes_copies(replacement))
    throw Rejection("refused", fmt::format("{} is {}", name, state_of(replacement)));
}

void Admin::check_room_without(const ServerEntry& server) const {
  std::vector<const ServerEntry*> remaining;
  for (const auto& [id, other] : term_.table.servers()) {
    if (&other != &server && takes_copies(other)) remaining.push_back(&other);
  }
  if (const auto shortfall = find_shortfall(term_.table, remaining, 0);
      shortfall && server.usage.copies > 0) {
    throw Rejection(
        "no_space",
        fmt::format("the pool does not fit without {}: {}", server.name(), shortfall->explanation),
        shortfall->missing_bytes);
  }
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

Json Admin::hosts(const Fields& fields) const {
  fields.allow({});
  Json hosts = Json::array();
  for (const auto& [id, host] : term_.table.hosts()) {
    const HostDesk::Attendance& attendance = hosts_.attendance(id);
    const Duration silence = term_.now() - attendance.heard;
    const char* const state = attendance.expired ? "expired" : "live";
    hosts.push_back(
        {{"id", raw(id)},
         {"name", host.name},
         {"state", attendance.link == kNoLink || silence > term_.settings.host_lease ? "silent" : state},
         {"silent_ms", silence / 1ms}});
  }
  return {{"hosts", std::move(hosts)}};
}

Json Admin::fence(const Fields& fields) {
  fields.allow({"host"});
  const HostId host = find_host(fields);
  return {{"host", raw(host)}, {"done", hosts_.fence(host)}};
}

Json Admin::declare_dead(const Fields& fields) {
  fields.allow({"server"});
  const ServerEntry& server = find_server(fields.text("server"));
  const uint64_t process = server.record.process;
  const auto is_predecessor = [&](const NodeEntry* node) {
    return node->record.process != process && !node->record.dead;
  };
  const auto may_be_alive = [&](const NodeEntry* node) { return !term_.watch.has_lost_touch(node->id()); };
  // A server that came back at another address has not shown that its earlier process is dead.
  const bool in_touch = std::ranges::any_of(server.members, may_be_alive);
  if (in_touch && std::ranges::none_of(server.evicted, is_predecessor)) {
    throw Rejection("refused", fmt::format("{} is in touch with the directory", server.name()));
  }
  if (!in_touch) {
    if (planner_.detector.is_heard_by_partners(server)) {
      throw Rejection("refused", fmt::format("{} is in touch with other servers", server.name()));
    }
    term_.evict(server, "an operator has declared it dead");
    ServerRecord record = server.record;
    record.declared_dead = true;
    term_.record(record);
  }
  for (const NodeEntry* node : std::vector(server.evicted)) {
    if (!in_touch || is_predecessor(node)) term_.declare_dead(*node);
  }
  planner_.repairer.run();
  return Json::object();
}

const ServerEntry& Admin::find_server(const std::string& name) const {
  const ServerEntry* server = term_.table.server_named(name);
  if (server == nullptr) throw Rejection("not_found", fmt::format("there is no server named {}", name));
  return *server;
}

const Region& Admin::find_region(const std::string& name) const {
  const Region* region = term_.table.region_named(name);
  if (region == nullptr) throw Rejection("not_found", fmt::format("there is no region named {}", name));
  return *region;
}

PageKey Admin::find_page(const Fields& fields) const {
  const Region& region = find_region(fields.text("region"));
  const uint64_t page = fields.number("page");
  if (page >= region.pages) {
    throw Rejection("not_found",
                    fmt::format("page {} is out of range: {} has {} pages", page, region.name, region.pages));
  }
  return page_key(region.id, page);
}

HostId Admin::find_host(const Fields& fields) const {
  const std::string name =
      fields.has_number("host") ? std::to_string(fields.number("host")) : fields.text("host");
  std::vector<HostId> named;
  for (const auto& [id, host] : term_.table.hosts()) {
    if (host.name == name && !fields.has_number("host")) named.push_back(id);
  }
  if (named.size() > 1)
    throw Rejection("refused", fmt::format("{} hosts are named {}: give an id", named.size(), name));
  if (named.size() == 1) return named.front();

  uint64_t id = 0;
  const char* const end = name.data() + name.size();
  if (std::from_chars(name.data(), end, id).ptr != end || id == 0 ||
      id > raw(term_.table.totals().newest_host)) {
    throw Rejection("not_found", fmt::format("there is no host {}", name));
  }
  return HostId{id};
}

}  // namespace pagepool::directory
