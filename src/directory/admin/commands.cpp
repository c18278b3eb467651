#include <fmt/core.h>

#include "directory/admin/admin.h"
#include "directory/admin/agreement.h"
#include "directory/serving/doubts.h"
#include "directory/serving/losses.h"
#include "directory/serving/pool_stop.h"
#include "directory/term/roll_call.h"

namespace pagepool::directory {
namespace {

/// Whether the call could undo another.
bool is_order(const Fields& fields) {
  const std::string command = fields.text("command");
  if (command == "drain" || command == "declare_dead" || command == "stop")
    return !fields.flag_or("dry_run", false);
  if (command == "rebalance")
    return std::ranges::any_of(std::array{"enabled", "paused", "rate", "now"},
                               [&](const char* name) { return fields.has(name); });
  return command == "cancel_drain" || command == "restart" || command == "declare_current" ||
         (command == "settings" && fields.has("set"));
}

}  // namespace

std::optional<Json> Admin::call(const std::string& text) {
  try {
    const Fields fields(text);
    if (is_overtaken(fields)) return std::nullopt;
    Json reply = run(fields);
    reply["ok"] = true;
    return reply;
  } catch (const Rejection& rejection) {
    return rejection.reply();
  }
}

// A caller that gives up on a link repeats its call on a new one, and the first copy may still arrive, after
// an order that was meant to follow it. A caller that is still there repeats a call whose link is closed.
bool Admin::is_overtaken(const Fields& fields) {
  if (!is_order(fields)) return false;
  const Arrival arrival = term_.outbox.peer(term_.commander)->arrival;
  last_order_ = std::max(last_order_, arrival);
  return arrival < last_order_;
}

Json Admin::run(const Fields& fields) {
  const std::string command = fields.text("command");
  if (command == "locate") return locate(fields);
  if (command == "layout") return layout(fields);
  if (command == "move") return move(fields);
  if (command == "drain") return drain(fields);
  if (command == "cancel_drain") return cancel_drain(fields);
  if (command == "rebalance") return rebalance(fields);
  if (command == "restart") return restart(fields);
  if (command == "stop") return stop(fields);
  if (command == "hosts") return clients(fields);
  if (command == "fence") return fence(fields);
  if (command == "declare_dead") return declare_dead(fields);
  if (command == "declare_current") return declare_current(fields);
  if (command == "events") return events(fields);
  if (command == "top") return top(fields);
  if (command == "settings") return settings(fields);
  if (command == "keys") return keys(fields);
  if (command == "directories" && survey_) return directories(fields);
  if (command == "upgrade") return upgrade(fields);
  if (command != "status") throw Rejection("invalid", fmt::format("there is no command \"{}\"", command));
  fields.allow({"roll_call"});
  if (fields.has_number("roll_call")) return status(fields.number("roll_call"));
  return status(fields.flag_or("roll_call", false) ? begin_roll_call(term_) : 0);
}

Json Admin::directories(const Fields& fields) const {
  fields.allow({});
  const std::optional<std::string> reply = survey_();
  if (!reply) throw Rejection("busy", "the directories and etcd's members have yet to answer");
  return Json::parse(*reply);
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

Json Admin::declare_dead(const Fields& fields) {
  fields.allow({"server", "dry_run", "lost", "waiting", "roll_call"});
  const ServerEntry& server = find_server(fields.text("server"));
  const uint64_t process = server.record.process;
  // A stopped pool has no members, but its servers keep calling.
  const auto is_on_offer = [&](const ShardEntry* shard) { return term_.watch.is_on_offer(*shard); };
  const auto is_predecessor = [&](const ShardEntry* shard) {
    return shard->record.process != process && !shard->record.dead &&
           term_.table.member(shard->record.member.successor) == nullptr && !is_on_offer(shard);
  };
  const auto may_be_alive = [&](const ShardEntry* shard) { return !term_.watch.has_lost_touch(shard->id()); };
  // A server that came back at another address has not shown that its earlier process is dead.
  const bool in_touch =
      std::ranges::any_of(server.members, may_be_alive) || std::ranges::any_of(server.evicted, is_on_offer);
  if (in_touch && std::ranges::none_of(server.evicted, is_predecessor)) {
    throw Rejection("refused", fmt::format("{} is in touch with the directory", server.name()));
  }
  if (!in_touch && planner_.health.reports().is_heard_by_partners(server)) {
    throw Rejection("refused", fmt::format("{} is in touch with other servers", server.name()));
  }
  std::vector<const ShardEntry*> doomed = server.evicted;
  if (in_touch) {
    std::erase_if(doomed, std::not_fn(is_predecessor));
  } else {
    doomed.insert(doomed.end(), server.members.begin(), server.members.end());
  }
  const uint64_t roll_call = fields.number_or("roll_call", 0);
  Json reply = describe_losses(doomed, roll_call);
  for (const char* harm : {"lost", "waiting"}) {
    if (exceeds(reply, fields, harm)) {
      throw Rejection("refused", fmt::format("giving up on {} now costs more than was agreed, so nothing was "
                                             "changed. Run the command again to see what",
                                             server.name()));
    }
  }
  if (fields.flag_or("dry_run", false)) return reply;

  const auto is_dead = [](const ShardEntry* shard) { return shard->record.dead; };
  if (!std::ranges::all_of(doomed, is_dead) || (!in_touch && !server.record.declared_dead))
    term_.add_event("server_dead", fmt::format("{} is declared dead", server.name()));
  if (!in_touch) {
    term_.evict(server, "an operator has declared it dead");
    ServerRecord record = server.record;
    record.declared_dead = true;
    if (server.is_stopped()) record.absence = {};
    term_.record(record);
  }
  for (const ShardEntry* shard : doomed) term_.declare_dead(*shard);
  planner_.repairer.run(planner_.mover.endings());
  PoolStop(term_).end_if_all_are_back();
  return reply;
}

Json Admin::declare_current(const Fields& fields) {
  fields.allow({"server", "servers"});
  const Servers named = find_servers(fields);
  for (const ServerEntry* server : named) {
    if (!server->is_complete() || !term_.watch.is_in_touch(*server)) {
      throw Rejection("refused",
                      fmt::format("{} is not in service: start it with its memory first", server->name()));
    }
  }
  for (const ServerEntry* server : named) directory::declare_current(term_, *server);
  return Json::object();
}

Json Admin::describe_losses(std::span<const ShardEntry* const> doomed, uint64_t roll_call) const {
  Json reply{{"lost", Json::object()}, {"waiting", Json::object()}};
  // A server that calls with its copies is not down, though a stopped pool does not admit it.
  const transition::Fates fates = [&, listed = term_.fates(),
                                   shown = fates_shown(term_, roll_call)](ShardId id) {
    return listed(id) == transition::Fate::kAway && term_.watch.is_on_offer(term_.table.shard(id))
               ? transition::Fate::kInherited
               : shown(id);
  };
  find_loss(term_, doomed, fates, [&](const Loss& loss) {
    Json& pages = reply[loss.waits ? "waiting" : "lost"][term_.table.regions().at(loss.region).region.name];
    pages = (pages.is_null() ? 0 : pages.get<uint64_t>()) + loss.pages;
    return false;
  });
  return reply;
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

}  // namespace pagepool::directory
