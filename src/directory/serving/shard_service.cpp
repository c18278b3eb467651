#include "directory/serving/shard_service.h"

#include <fmt/core.h>

#include "base/check.h"
#include "directory/planning/drainer.h"
#include "directory/serving/file_check.h"
#include "directory/serving/format_gate.h"
#include "directory/serving/pool_stop.h"
#include "protocol/names.h"

namespace pagepool::directory {
namespace {

constexpr uint32_t kMostShards = 1024;
constexpr size_t kMostShardsInPool = 16384;
constexpr uint64_t kMostCapacityPages = uint64_t{1} << 40U;

std::optional<std::string> find_fault(const ShardProfile& profile) {
  if (!is_valid_name(profile.server)) return fmt::format("a server's name {}", kNameRule);
  if (!profile.zone.empty() && !is_valid_name(profile.zone)) return fmt::format("a zone {}", kNameRule);
  if (!is_valid_name(profile.address.hostname) || profile.address.port == 0)
    return "a server needs a hostname and a port";
  if (profile.shard_index >= profile.shards || profile.shards > kMostShards) {
    return fmt::format("a server has 1 to {} shards", kMostShards);
  }
  if (profile.capacity_pages == 0 || profile.capacity_pages > kMostCapacityPages) {
    return fmt::format("a shard holds 1 to {} pages", kMostCapacityPages);
  }
  return std::nullopt;
}

bool is_of_shard(const ShardEntry& shard, const Join& join) {
  return shard.record.process == join.process && shard.record.shard_index == join.profile.shard_index &&
         shard.server->name() == join.profile.server;
}

bool has_address_of(const ShardEntry& shard, const Join& join) {
  return shard.record.process != join.process && shard.record.member.address == join.profile.address;
}

/// Whether the joining shard found the copies of `shard` in the memory that an earlier process left.
bool is_offered(const ShardEntry& shard, const Join& join) {
  return shard.record.process != join.process && shard.record.shard_index == join.profile.shard_index &&
         std::ranges::find(join.retained_copies, shard.id()) != join.retained_copies.end();
}

/// Two processes can neither listen at one address nor have one memory, so the earlier one has gone.
bool is_replaced(const ShardEntry& shard, const Join& join) {
  return has_address_of(shard, join) || is_offered(shard, join);
}

/// Whether the process that has the name listened there or had that memory, be it a member or evicted.
bool is_in_place_of(const ServerEntry& server, const Join& join) {
  const auto matches = [&](const ShardEntry* shard) {
    return shard->record.process == server.record.process && is_replaced(*shard, join);
  };
  return server.record.profile.address == join.profile.address ||
         std::ranges::any_of(server.members, matches) || std::ranges::any_of(server.evicted, matches);
}

/// The first id that the joining shard has inherited and that is not dead, if any.
ShardId oldest_offered(const ServerEntry& server, const Join& join) {
  ShardId oldest = kNoShard;
  for (const ShardEntry* shard : server.evicted) {
    if (is_offered(*shard, join) && !shard->record.dead && (oldest == kNoShard || shard->id() < oldest))
      oldest = shard->id();
  }
  return oldest;
}

/// An id is given copies only after its shard has stored it. So memory that lacks a later id with copies is
/// old, and may also lack writes of the ids that it has.
bool has_old_memory(const ServerEntry& server, const Join& join) {
  const ShardId oldest = oldest_offered(server, join);
  return std::ranges::any_of(server.evicted, [&](const ShardEntry* shard) {
    // So is a copy of the memory that was made while its last id was at work.
    if (is_offered(*shard, join)) {
      return join.predecessor == kNoShard && shard->id() == join.retained_copies.back() &&
             join.heartbeats < shard->record.heartbeats;
    }
    return shard->record.process != join.process && shard->record.shard_index == join.profile.shard_index &&
           shard->id() > oldest && !shard->runs.empty();
  });
}

/// The process that has the name may come back with the only copy of some pages, which it can offer only
/// under that name.
bool keeps_its_name(const ServerEntry& server) {
  return !server.record.declared_dead && copies_left_on(server) > 0;
}

}  // namespace

bool is_shut_out(const Table& table, const Join& join) {
  // A process that has never been a member knows that history only from the memory that it found.
  if (!table.extends(join.position)) {
    return (join.shard == kNoShard && join.predecessor == kNoShard && join.inherits) ||
           (table.totals().newest_shard != kNoShard && join.life != table.life());
  }
  if (waits_for_others(table, join)) return true;
  const ServerEntry* named = table.server_named(join.profile.server);
  return named != nullptr && named->record.process != join.process && !is_in_place_of(*named, join) &&
         keeps_its_name(*named);
}

void ShardService::on_join(LinkId link, const Join& join) {
  if (!FormatGate(term_).admits(link)) return;
  if (auto fault = find_fault(join.profile)) return refuse(link, std::move(*fault));
  if (join.shard != kNoShard) return resume(link, join);
  if (is_stopped(term_.table)) return PoolStop(term_).on_join(link, join);
  const ServerEntry* named = term_.table.server_named(join.profile.server);
  if (named != nullptr && named->is_sent_away() && named->record.process == join.process) {
    term_.outbox.send(link, errand_of(*named));
    return term_.outbox.close(link);
  }
  // A refused server exits, so one that has been a member and may hold copies is never turned away for this.
  const bool is_new =
      join.predecessor == kNoShard && (named == nullptr || named->record.process != join.process);
  if (const auto conflict = find_conflict(join.terms, term_); conflict && is_new)
    return refuse(link, fmt::format("{} cannot join: {}", join.profile.server, *conflict));
  if (term_.table.shards().size() >= kMostShardsInPool) return refuse(link, "the pool has too many shards");
  const ServerEntry* server = claim_name(link, join);
  if (server == nullptr || term_.watch.is_kept_out(*server)) return term_.outbox.close(link);
  if (server->record.profile.shards != join.profile.shards)
    return refuse(link, "its shards disagree on their number");
  bury_predecessors(*server, join);

  const auto held = std::ranges::find_if(server->members,
                                         [&](const ShardEntry* shard) { return is_of_shard(*shard, join); });
  if (held != server->members.end()) {
    const ShardRecord& record = (*held)->record;
    if (record.predecessor == join.predecessor) return welcome(link, join, record.member.id, false);
    // Either this Join was overtaken by a later one, or that member was admitted on a Join that was.
    if (join.predecessor < record.predecessor) return term_.outbox.close(link);
    term_.evict(**held);
  }
  admit(link, *server, join);
}

void ShardService::resume(LinkId link, const Join& join) {
  if (join.shard > term_.table.totals().newest_shard)
    return refuse(link, "the pool has never had that shard");
  const ShardEntry* shard = term_.table.member(join.shard);
  if (shard == nullptr) {
    term_.outbox.send(link, Evicted{});
    return term_.outbox.close(link);
  }
  if (!is_of_shard(*shard, join)) return refuse(link, "that id belongs to another shard");
  welcome(link, join, join.shard, true);
}

const ServerEntry* ShardService::claim_name(LinkId link, const Join& join) {
  const ServerEntry* server = term_.table.server_named(join.profile.server);
  ServerRecord record{ServerId{raw(term_.table.totals().newest_server) + 1}, join.profile, join.process};
  if (server != nullptr && server->record.process == join.process) {
    if (!server->record.declared_dead) return server;
    record.id = server->record.id;
    record.drain = server->record.drain;
    record.health = server->record.health;
    record.drain_cancels = server->record.drain_cancels;
  } else if (server != nullptr) {
    if (!may_displace(link, *server, join)) return nullptr;
    term_.evict(*server, "another process has started under its name");
    record.health.sick_count = server->record.health.sick_count;
    if (term_.stays_drained(*server)) record.drain = server->record.drain;
    record.id = server->record.id;
  }
  if (server != nullptr) record.absence = server->record.absence;
  term_.record(record);
  term_.add_event("server_joined",
                  fmt::format("{} is joining{}{}", join.profile.server,
                              record.drain.active ? ", and takes no copies until its drain is cancelled" : "",
                              describe_differences(settings_in(join.terms, term_), term_)));
  named_at_[record.id] = term_.outbox.latest_arrival(term_.now());
  return &term_.table.servers().at(record.id);
}

bool ShardService::may_displace(LinkId link, const ServerEntry& server, const Join& join) {
  // A Join that was long under way may be the last word of the process that was itself displaced.
  if (term_.outbox.peer(link)->arrival <= named_at_[server.record.id]) return false;
  // Only a process that has never been a member can be the later of two at one address.
  if (join.predecessor == kNoShard && is_in_place_of(server, join)) {
    return std::ranges::all_of(
        server.members, [&](const ShardEntry* shard) { return term_.watch.has_lost_touch(shard->id()); });
  }
  if (!term_.watch.is_in_touch(server)) {
    if (server.record.declared_dead) return true;
    if (term_.watch.silence_of(server) <= term_.watch.long_silence()) return false;
    if (!keeps_its_name(server)) return true;
    explain_wait(server, join);
    return false;
  }

  // A refused server exits, which must not happen to one whose copies a repair may need.
  const auto is_needed = [&](const ShardEntry* shard) {
    return shard->record.process == join.process && !shard->record.dead;
  };
  // While shards are missing, this may be one of them restarted, which another of its shards will prove.
  if (server.is_complete() && std::ranges::none_of(server.evicted, is_needed)) {
    const Address& address = server.members.front()->record.member.address;
    refuse(link,
           fmt::format("the name {} is in use by the server at {}", server.name(), format_address(address)));
  }
  return false;
}

void ShardService::explain_wait(const ServerEntry& server, const Join& join) {
  if (std::exchange(waiting_[server.record.id], join.process) == join.process) return;
  term_.add_event(
      "server_waits",
      fmt::format("the server at {0} waits for the name {1}, because the pool may need the copies "
                  "on the one at {2}. If that is gone for good, run 'pagepool declare-dead {1}'",
                  format_address(join.profile.address), server.name(), format_address(server.address())));
}

/// The copies of a process that has gone are gone too, but for those that the new one has inherited.
void ShardService::bury_predecessors(const ServerEntry& server, const Join& join) {
  const std::vector<const ShardEntry*> evicted = server.evicted;
  const bool inherits = join.inherits && term_.format_level() >= kLevel4;
  const bool is_old = has_old_memory(server, join);
  const auto may_live_on = [&](const ShardEntry& shard) {
    const uint32_t index = shard.record.shard_index;
    // Each of the process's shards answers for its own memory.
    return index != join.profile.shard_index ? index < join.profile.shards
                                             : is_offered(shard, join) && !is_old;
  };
  for (const ShardEntry* predecessor : evicted) {
    if (!is_replaced(*predecessor, join)) continue;
    for (const ShardEntry* shard : evicted) {
      if (shard->record.process == predecessor->record.process && !(inherits && may_live_on(*shard)))
        term_.declare_dead(*shard);
    }
  }
}

void ShardService::admit(LinkId link, const ServerEntry& server, const Join& join) {
  for (const ShardEntry* member : server.members) {
    POOL_CHECK(
        member->record.process == join.process && member->record.shard_index != join.profile.shard_index,
        "shard {} of {} would be a member beside one that it replaces", join.profile.shard_index,
        server.name());
  }
  const ShardId id{raw(term_.table.totals().newest_shard) + 1};
  term_.put_shard({.member = {id, join.profile.address},
                   .server = server.record.id,
                   .process = join.process,
                   .shard_index = join.profile.shard_index,
                   .capacity_pages = join.profile.capacity_pages,
                   .predecessor = join.predecessor,
                   .levels = term_.outbox.peer(link)->levels,
                   .heir_from = oldest_offered(server, join)});
  for (const ShardEntry* former : std::vector(server.evicted)) {
    if ((!is_of_shard(*former, join) && !is_offered(*former, join)) || former->record.dead) continue;
    ShardRecord record = former->record;
    record.member.successor =
        std::ranges::find(join.retained_copies, former->id()) != join.retained_copies.end() ? id : kNoShard;
    if (record.member.successor != former->record.member.successor) term_.put_shard(record);
  }
  term_.watch.on_admission(id);
  welcome(link, join, id, false);
}

void ShardService::welcome(LinkId link, const Join& join, ShardId shard, bool proven) {
  Outbox& outbox = term_.outbox;
  const LinkId earlier = term_.watch.contact(shard).link;
  if (earlier != kNoLink && outbox.peer(earlier)->arrival > outbox.peer(link)->arrival)
    return outbox.close(link);
  outbox.close(earlier);
  outbox.peer(link)->shard = shard;
  zones_.on_join(term_.table.shard(shard).server->record.id, join);
  term_.watch.on_join(shard, link, proven);
  if (proven && join.is_probed) term_.watch.on_probed(shard);
  term_.views.on_join(shard, join);
}

void ShardService::refuse(LinkId link, std::string reason) {
  term_.add_event("server_refused", fmt::format("refused a server: {}", reason));
  term_.outbox.send(link, Refused{std::move(reason)});
  term_.outbox.close(link);
}

}  // namespace pagepool::directory
