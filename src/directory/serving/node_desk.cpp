#include "directory/serving/node_desk.h"

#include <fmt/core.h>

#include "directory/serving/format_gate.h"
#include "protocol/names.h"

namespace pagepool::directory {
namespace {

constexpr uint32_t kMostShards = 1024;
constexpr size_t kMostNodes = 16384;
constexpr uint64_t kMostCapacityPages = uint64_t{1} << 40U;

std::optional<std::string> find_fault(const NodeProfile& profile) {
  if (!is_valid_name(profile.server)) return fmt::format("a server's name {}", kNameRule);
  if (!profile.zone.empty() && !is_valid_name(profile.zone)) return fmt::format("a zone {}", kNameRule);
  if (!is_valid_name(profile.address.host) || profile.address.port == 0)
    return "a server needs a host and a port";
  if (profile.shard >= profile.shards || profile.shards > kMostShards) {
    return fmt::format("a server has 1 to {} shards", kMostShards);
  }
  if (profile.capacity_pages == 0 || profile.capacity_pages > kMostCapacityPages) {
    return fmt::format("a shard holds 1 to {} pages", kMostCapacityPages);
  }
  return std::nullopt;
}

bool is_of_shard(const NodeEntry& node, const Join& join) {
  return node.record.process == join.process && node.record.shard == join.profile.shard &&
         node.server->name() == join.profile.server;
}

bool has_address_of(const NodeEntry& node, const Join& join) {
  return node.record.process != join.process && node.record.member.address == join.profile.address;
}

}  // namespace

void NodeDesk::on_join(LinkId link, const Join& join) {
  if (!FormatGate(term_).admits(link)) return;
  if (auto fault = find_fault(join.profile)) return refuse(link, std::move(*fault));
  if (join.node != kNoNode) return resume(link, join);
  if (term_.table.nodes().size() >= kMostNodes) return refuse(link, "the pool has too many shards");
  const ServerEntry* server = claim_name(link, join);
  if (server == nullptr) return term_.outbox.close(link);
  if (server->record.profile.shards != join.profile.shards)
    return refuse(link, "its shards disagree on their number");
  bury_predecessors(*server, join);

  const auto held =
      std::ranges::find_if(server->members, [&](const NodeEntry* node) { return is_of_shard(*node, join); });
  if (held != server->members.end()) {
    const NodeRecord& record = (*held)->record;
    if (record.former == join.former) return welcome(link, record.member.id, false);
    // Either this Join was overtaken by a later one, or that member was admitted on a Join that was.
    if (join.former < record.former) return term_.outbox.close(link);
    term_.evict(**held);
  }
  admit(link, *server, join);
}

void NodeDesk::resume(LinkId link, const Join& join) {
  if (join.node > term_.table.totals().newest_node) return refuse(link, "the pool has never had that node");
  const NodeEntry* node = term_.table.member(join.node);
  if (node == nullptr) {
    term_.outbox.send(link, Evicted{});
    return term_.outbox.close(link);
  }
  if (!is_of_shard(*node, join)) return refuse(link, "that node belongs to another shard");
  welcome(link, join.node, true);
}

const ServerEntry* NodeDesk::claim_name(LinkId link, const Join& join) {
  const ServerEntry* server = term_.table.server_named(join.profile.server);
  ServerRecord record{ServerId{raw(term_.table.totals().newest_server) + 1}, join.profile, join.process};
  if (server != nullptr && server->record.process == join.process) {
    if (!server->record.declared_dead) return server;
    record.id = server->record.id;
    record.drain = server->record.drain;
    record.health = server->record.health;
  } else if (server != nullptr) {
    if (!may_displace(link, *server, join)) return nullptr;
    term_.evict(*server, "another process has started under its name");
    record.health.strikes = server->record.health.strikes;
    record.id = server->record.id;
  }
  term_.record(record);
  term_.outbox.log(fmt::format("{} is joining", join.profile.server));
  named_at_[record.id] = term_.outbox.arrivals();
  return &term_.table.servers().at(record.id);
}

bool NodeDesk::may_displace(LinkId link, const ServerEntry& server, const Join& join) {
  // A Join that was long under way may be the last word of the process that was itself displaced.
  if (term_.outbox.peer(link)->arrival <= named_at_[server.record.id]) return false;
  if (std::ranges::any_of(server.members, [&](const NodeEntry* node) { return has_address_of(*node, join); }))
    return true;
  if (!term_.watch.is_in_touch(server)) return detector_.is_long_gone(server);

  // A refused server exits, which must not happen to one whose copies a repair may need.
  const auto is_needed = [&](const NodeEntry* node) {
    return node->record.process == join.process && !node->record.dead;
  };
  // While shards are missing, this may be one of them restarted, which another of its shards will prove.
  if (server.is_complete() && std::ranges::none_of(server.evicted, is_needed)) {
    const Address& address = server.members.front()->record.member.address;
    refuse(link,
           fmt::format("the name {} is in use by the server at {}", server.name(), format_address(address)));
  }
  return false;
}

/// Two processes cannot listen at one address, so the earlier one has gone, and its copies with it.
void NodeDesk::bury_predecessors(const ServerEntry& server, const Join& join) {
  const std::vector<const NodeEntry*> evicted = server.evicted;
  for (const NodeEntry* predecessor : evicted) {
    if (!has_address_of(*predecessor, join)) continue;
    for (const NodeEntry* node : evicted) {
      if (node->record.process == predecessor->record.process) term_.declare_dead(*node);
    }
  }
}

void NodeDesk::admit(LinkId link, const ServerEntry& server, const Join& join) {
  const NodeId id{raw(term_.table.totals().newest_node) + 1};
  term_.put_node({.member = {id, join.profile.address},
                  .server = server.record.id,
                  .process = join.process,
                  .shard = join.profile.shard,
                  .capacity_pages = join.profile.capacity_pages,
                  .former = join.former,
                  .levels = term_.outbox.peer(link)->levels});
  for (const NodeEntry* former : std::vector(server.evicted)) {
    if (!is_of_shard(*former, join) || former->record.dead) continue;
    NodeRecord record = former->record;
    record.member.heir = std::ranges::find(join.remnants, former->id()) != join.remnants.end() ? id : kNoNode;
    if (record.member.heir != former->record.member.heir) term_.put_node(record);
  }
  term_.watch.on_admission(id);
  welcome(link, id, false);
}

void NodeDesk::welcome(LinkId link, NodeId node, bool proven) {
  Outbox& outbox = term_.outbox;
  const LinkId earlier = term_.watch.contact(node).link;
  if (earlier != kNoLink && outbox.peer(earlier)->arrival > outbox.peer(link)->arrival)
    return outbox.close(link);
  outbox.close(earlier);
  outbox.peer(link)->node = node;
  term_.watch.on_join(node, link, proven);
  term_.views.on_join(node);
}

void NodeDesk::refuse(LinkId link, std::string reason) {
  term_.outbox.log(fmt::format("refused a server: {}", reason));
  term_.outbox.send(link, Refused{std::move(reason)});
  term_.outbox.close(link);
}

}  // namespace pagepool::directory
