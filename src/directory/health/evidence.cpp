#include "directory/health/evidence.h"

#include "directory/planning/capacity.h"
#include "protocol/health_timing.h"

namespace pagepool::directory {
namespace {

/// Links come back one by one after a fault, and later after a longer one, as TCP backs off.
Instant settled_after(const Reports& reports, Duration fault) {
  return reports.watch.now() + std::clamp(fault, reports.settings.grace(), reports.watch.long_silence());
}

/// No one server has a part in them all.
bool are_widespread(const Cuts& cuts) {
  const auto explains_all = [&](const ServerEntry* server) {
    return std::ranges::all_of(cuts, [&](const auto& cut) { return cut.second.involves(server); });
  };
  return !cuts.empty() && !explains_all(cuts.begin()->second.accused) &&
         !explains_all(cuts.begin()->second.accuser);
}

/// Of the shard that has been silent longest.
Duration longest_silence(const Watch& watch, const ServerEntry& server) {
  Duration longest{};
  for (const ShardEntry* shard : server.members) longest = std::max(longest, watch.silence_of(*shard));
  return longest;
}

/// At least half of the shards with copies that the leader misses.
bool misses_the_same(const Reports& reports, const Presence& presence) {
  const auto is_missed = [&](const ShardEntry* shard) {
    return shard != nullptr && shard->server->usage.copies > 0 && !reports.watch.is_in_touch(shard->id());
  };
  int64_t missed = 0;
  for (const auto& [id, server] : reports.table.servers())
    missed += std::ranges::count_if(server.members, is_missed);
  const int64_t unreachable = std::ranges::count_if(presence.troubles, [&](const Trouble& trouble) {
    return trouble.unreachable && is_missed(reports.table.member(trouble.shard));
  });
  return 2 * unreachable >= missed;
}

}  // namespace

bool Reports::hears_half() const {
  size_t heard = 0;
  size_t missed = 0;
  for (const auto& [id, server] : table.servers()) {
    if (watch.is_in_touch(server)) {
      ++heard;
    } else if (is_missed(server)) {
      ++missed;
    }
  }
  return heard >= missed;
}

bool Reports::is_missed(const ServerEntry& server) const {
  return !server.members.empty() && server.usage.copies > 0 && !watch.is_in_touch(server);
}

bool Reports::are_missed_of_no_use() const {
  const auto is_cut_off = [&](const ShardEntry* shard) {
    return std::ranges::all_of(shard->partners, [&](const auto& partner) {
      if (!watch.is_in_touch(partner.first)) {
        const ServerEntry& other = *table.shard(partner.first).server;
        return is_missed(other) && !shard->server->whole_pairs.contains(other.record.id);
      }
      return std::ranges::binary_search(watch.contact(partner.first).suspects, shard->id());
    });
  };
  return std::ranges::all_of(table.servers(), [&](const auto& listed) {
    const ServerEntry& server = listed.second;
    return !is_missed(server) ||
           (std::ranges::all_of(server.members, is_cut_off) && !holds_only_copy(table, server));
  });
}

bool Reports::has_partner_in_touch(const ShardEntry& shard) const {
  return std::ranges::any_of(shard.partners,
                             [&](const auto& partner) { return watch.is_in_touch(partner.first); });
}

bool Reports::is_suspected(const ShardEntry& shard) const {
  const auto accusers = watch.accused().find(shard.id());
  if (accusers == watch.accused().end()) return false;
  const auto is_accusing = [&](const auto& accuser) { return watch.is_in_touch(accuser.first); };
  const auto is_content = [&](const auto& partner) {
    return watch.is_in_touch(partner.first) && !accusers->second.contains(partner.first);
  };
  const auto content = std::ranges::count_if(shard.partners, is_content);
  if (content > 0 && watch.is_busy(*shard.server) && watch.silence_of(shard) <= watch.long_silence())
    return false;
  return std::ranges::count_if(accusers->second, is_accusing) > content;
}

bool Reports::is_heard_by_partners(const ServerEntry& server) const {
  return std::ranges::any_of(server.members, [&](const ShardEntry* shard) {
    return has_partner_in_touch(*shard) && !watch.accused().contains(shard->id());
  });
}

bool Reports::is_missed_alone(const ServerEntry& server) const {
  const auto is_partly_missed = [&](const ServerEntry& one) {
    return std::ranges::any_of(one.members,
                               [&](const ShardEntry* shard) { return !watch.is_in_touch(shard->id()); });
  };
  return is_partly_missed(server) && std::ranges::none_of(server.partners, [&](const auto& partner) {
           return is_partly_missed(table.servers().at(partner.first));
         });
}

Cuts Reports::cuts(Duration least) const {
  Cuts cuts;
  for (const auto& [id, accusers] : watch.accused()) {
    const ShardEntry& accused = table.shard(id);
    // It may have lost the directory as well as one partner. Then the others show that it is alive.
    const bool is_vouched_for = watch.has_lost_touch(id) && !is_suspected(accused);
    for (const auto& [from, since] : accusers) {
      const ShardEntry& accuser = table.shard(from);
      const Duration age = watch.since(since);
      const auto has_outlasted = [&](const ShardEntry& shard) {
        return watch.is_in_touch(shard.id()) && age - watch.silence_of(shard) >= least;
      };
      if (!has_outlasted(accuser) || accuser.server == accused.server) continue;
      if (!has_outlasted(accused) && (!is_vouched_for || age < 2 * settings.grace())) continue;
      Cut& cut = cuts[pair_of(*accused.server, *accuser.server)];
      if (age > cut.age) cut = {accused.server, accuser.server, age};
    }
  }
  return cuts;
}

Minority::Minority(const Reports& reports)
    : proof_from_(reports.watch.now() + health_round_of(reports.settings) + reports.settings.link_timeout) {
  Duration fault{};
  for (const auto& [id, server] : reports.table.servers()) {
    if (reports.is_missed(server)) fault = std::max(fault, reports.watch.silence_of(server));
  }
  // A client speaks in each health round.
  const Duration longest = fault + health_round_of(reports.settings) + reports.settings.grace();
  const Watch& watch = reports.watch;
  for (const auto& [id, client] : reports.table.clients()) {
    if (client.agent == ClientId{} && watch.since(std::min(watch.last_sign_of(id), watch.now())) <= longest)
      counted_.push_back(id);
  }
}

void Minority::observe(const Reports& reports) {
  const bool were_of_no_use = std::exchange(are_missed_of_no_use_, reports.are_missed_of_no_use());
  if (were_of_no_use && !are_missed_of_no_use_) heard_.clear();
  // One that has timed out may still use the missed servers, which have not heard of that.
  std::erase_if(counted_, [&](ClientId id) {
    return !heard_.contains(id) && !reports.table.clients().contains(id) &&
           (are_missed_of_no_use_ || !reports.table.timed_out().contains(id));
  });
}

void Minority::on_presence(const Reports& reports, const ClientRecord& client, const Presence& presence) {
  if (client.agent != ClientId{} || reports.watch.now() <= proof_from_) return;
  // Without a lease it has no links to speak of.
  if (presence.expired || are_missed_of_no_use_ || misses_the_same(reports, presence))
    heard_.insert(client.id);
}

void Stragglers::on_cut_off(const Reports& reports, Instant since) {
  missed_since_ = since;
  servers_.clear();
  for (const auto& [id, server] : reports.table.servers()) {
    if (reports.is_missed(server)) servers_.push_back(id);
  }
}

// A new leader cannot know how long the fault had lasted before its election, so this takes the longest.
void Stragglers::observe(const Reports& reports) {
  const Instant now = reports.watch.now();
  std::erase_if(servers_, [&](ServerId id) {
    const auto listed = reports.table.servers().find(id);
    if (listed == reports.table.servers().end()) return true;
    if (reports.watch.is_in_touch(listed->second) && now - missed_since_ > reports.settings.grace())
      awaited_until_ = now + reports.watch.long_silence();
    return !reports.is_missed(listed->second);
  });
}

void History::observe(const Reports& reports) {
  const Instant now = reports.watch.now();
  if (reports.hears_half()) {
    minority.reset();
  } else if (!minority) {
    minority.emplace(reports);
  }
  if (minority) minority->observe(reports);
  if (!minority || minority->hears_most_clients()) {
    cut_off_since.reset();
  } else {
    cut_off_since = cut_off_since.value_or(now);
    reconnected_by = settled_after(reports, now - *cut_off_since);
    stragglers_.on_cut_off(reports, *cut_off_since);
  }
  observe_servers(reports);
  observe_links(reports);
  spare_stragglers(reports);
  if (slowness.get() > reports.settings.grace()) wariness.remind(now);
}

void History::spare_stragglers(const Reports& reports) {
  stragglers_.observe(reports);
  for (const ServerId id : stragglers_.servers()) {
    Instant& spared_until = servers.at(id).spared_until;
    spared_until = std::max(
        spared_until, std::min(stragglers_.awaited_until(), reports.watch.now() + reports.watch.tick()));
  }
  links_settled_by = std::max(links_settled_by, stragglers_.awaited_until());
}

Duration History::measure_pool(const Table& table, Instant now) {
  std::vector<Duration> longest;
  for (const auto& [id, server] : table.servers()) {
    if (!server.members.empty() && server.usage.copies > 0)
      longest.push_back(std::ranges::max(of(server).stalls));
  }
  if (longest.empty()) return {};
  std::ranges::sort(longest, std::greater());
  const Duration usual = longest[std::min(longest.size() / 2, std::max<size_t>(longest.size() / 3, 2))];
  slowness.add(now, usual);
  return usual;
}

void History::observe_servers(const Reports& reports) {
  const auto& [table, watch, settings] = reports;
  const Instant now = watch.now();
  absl::erase_if(servers, [&](const auto& entry) { return !reports.table.servers().contains(entry.first); });
  std::vector<std::pair<ServerId, Duration>> silent;
  for (const auto& [id, server] : table.servers()) {
    ServerHistory& history = servers[id];
    if (history.process != server.record.process)
      history = {.process = server.record.process, .heard = now, .known_to_clients = server.usage.copies > 0};
    Instant heard = history.heard;
    for (const ShardEntry* shard : server.members) {
      // The pauses of a server that keeps joining in vain say nothing of the pool.
      const Contact& contact = watch.contact(shard->id());
      if (contact.idle_joins == 0) heard = std::max(heard, contact.heard);
    }
    slowness.add(now, heard - std::exchange(history.heard, heard) - settings.heartbeat);
    history.missed_alone_since =
        reports.is_missed_alone(server) ? std::min(history.missed_alone_since, now) : kNever;
    observe_recovery(watch, server);

    // Servers that stop together were last heard up to a heartbeat apart.
    const Duration silence = longest_silence(watch, server);
    const bool is_alive = silence > settings.grace() && reports.is_heard_by_partners(server);
    if (server.usage.copies > 0 && silence > settings.silence * 2 / 3 && !is_alive)
      silent.emplace_back(id, silence);
  }
  if (silent.size() < 2) return;
  for (const auto& [id, silence] : silent) {
    if (silence <= settings.silence) continue;
    // If the others come back first, it gets as long again.
    servers.at(id).spared_until = now + std::min(silence, watch.long_silence() - silence);
    links_settled_by = std::max(links_settled_by, settled_after(reports, silence));
  }
}

void History::observe_recovery(const Watch& watch, const ServerEntry& server) {
  ServerHistory& history = servers.at(server.record.id);
  const auto has_hung_up = [&](const ShardEntry* shard) { return watch.contact(shard->id()).has_hung_up(); };
  const bool is_gone = !server.members.empty() && std::ranges::all_of(server.members, has_hung_up);
  history.hung_up_since = is_gone ? std::min(history.hung_up_since, watch.now()) : kNever;
  if (history.found_at_fault == kNever || !server.is_complete() || server.is_sick()) return;
  wariness.on_mistake(server.record.id, std::exchange(history.found_at_fault, kNever), watch.now());
}

void History::observe_links(const Reports& reports) {
  const Instant now = reports.watch.now();
  absl::erase_if(bad_links, [&](const auto& link) { return now - link.second > kMemory; });
  for (const auto& [id, accusers] : reports.watch.accused()) {
    if (!reports.watch.is_in_touch(id)) continue;
    for (const auto& [from, since] : accusers)
      bad_links[pair_of(*reports.table.shard(id).server, *reports.table.shard(from).server)] = now;
  }
  // Young ones count too, or the first cut of many to come of age would seem to be the only one.
  const Cuts cuts = reports.cuts(reports.settings.heartbeat);
  if (!are_widespread(cuts)) return;
  for (const auto& [pair, cut] : cuts)
    links_settled_by = std::max(links_settled_by, settled_after(reports, cut.age));
}

}  // namespace pagepool::directory
