// Does what the judge has decided, and explains it to the operator.
#include <fmt/core.h>

#include "directory/health/health.h"

namespace pagepool::directory {
namespace {

/// For how long a blame that may have been wrong is held against the next one.
constexpr Duration kDoubt = 10min;
/// Each backup that is given up stays in the lineage, and a merge may need them all.
constexpr ptrdiff_t kMostPartialBackups = 4;

}  // namespace

void Health::carry_out(const Action& action) {
  const ServerEntry& server = *action.server;
  ServerHistory& history = history_.servers.at(server.record.id);
  switch (action.kind) {
    case Action::Kind::kEvictSilent:
      return evict(server, "neither the directory nor its partners hear from it");
    case Action::Kind::kEvictUnheard:
      term_.outbox.note("unheard_server_evicted");
      return evict(server, "it cannot reach the directory");
    case Action::Kind::kEvictShard:
      return term_.evict(*action.shard);
    case Action::Kind::kEvictCut:
      for (const auto& [pair, cut] : reports().cuts(term_.settings.grace())) {
        if (cut.involves(&server)) term_.watch.record_cut_link(pair.first, pair.second);
      }
      history.blamed_until = term_.now() + kDoubt;
      history_.last_cut_settled = term_.now();
      term_.outbox.note("cut_settled");
      return evict(server, fmt::format("it and {} cannot reach each other", action.other->name()));
    case Action::Kind::kEvictSick:
      history.known_to_clients = false;
      term_.outbox.note("sick_server_evicted");
      return evict(server, explain(server));
    case Action::Kind::kSeparate:
      return separate(server, *action.other);
    case Action::Kind::kDeclareSick:
      history.returns.clear();
      return declare(server, action.reason);
    case Action::Kind::kTrust:
      term_.outbox.note("server_trusted_again");
      term_.add_event("server_well", fmt::format("{} is well again", server.name()));
      return put(server, {.sick_count = server.record.health.sick_count});
    case Action::Kind::kForgive:
      return put(server, {});
    case Action::Kind::kDoubt:
      history_.doubted_until = term_.now() + kDoubt;
      doubt_ = fmt::format("taking the pages off {} did not end the trouble, which now points to {}",
                           action.other->name(), server.name());
      term_.outbox.note("diagnosis_doubted");
      return term_.add_event("diagnosis_doubted", doubt_);
  }
}

void Health::evict(const ServerEntry& server, std::string_view reason) {
  note_fault(server);
  term_.evict(server, reason);
}

// Taking out an empty server costs nothing, and so is no mistake.
void Health::note_fault(const ServerEntry& server) {
  Instant& found = history_.servers.at(server.record.id).found_at_fault;
  if (server.usage.copies > 0) found = std::min(found, term_.now());
}

void Health::separate(const ServerEntry& one, const ServerEntry& other) {
  term_.outbox.note("servers_separated");
  term_.watch.record_cut_link(one.record.id, other.record.id);
  const auto is_member = [&](ShardId shard) { return term_.table.member(shard) != nullptr; };
  RangeSet moves;
  RangeMap<bool> repairs;  // Whether it is the primary of a merge that must change.
  for_each_copying(term_.table, [&](Range range, const Placement& run, const auto& from, const auto& to) {
    if (pair_of(from, to) != pair_of(one, other)) return;
    if (run.has_two_copies()) {
      moves.assign(range, {});
    } else if (std::ranges::count_if(run.lineage.partial_backups, is_member) < kMostPartialBackups) {
      repairs.assign(range, term_.table.shard(run.primary).server == &to);
    }
  });
  mover_.cancel_if([&](Range range, const Move& /*move*/) { return moves.find(range.first) != nullptr; });
  // Runs that name an evicted shard are about to change anyway.
  if (!repairer_.has_followed_evictions()) return;
  for (const auto& [ranges, is_primary] : repairs.entries(kEverything)) {
    for (const auto& [range, run] : term_.table.runs().entries(ranges))
      repairer_.replace(range, run, is_primary, false);
  }
}

void Health::declare(const ServerEntry& server, SickReason reason) {
  const uint32_t sick_count = server.record.health.sick_count;
  if (server.is_sick()) return put(server, {reason, sick_count});
  if (reason == SickReason::kStalls && server.usage.copies > 0) {
    history_.last_staller = server.record.id;
    history_.last_staller_found = term_.now();
  }
  note_fault(server);
  put(server, {reason, sick_count + 1});
  term_.outbox.note("server_found_sick");
  term_.add_event("server_sick", fmt::format("{} is sick: {}", server.name(), explain(server)));
  mover_.cancel_if(
      [&](Range /*range*/, const Move& move) { return term_.table.shard(move.to).server == &server; });
}

void Health::put(const ServerEntry& server, HealthRecord health) {
  ServerRecord record = server.record;
  record.health = health;
  term_.record(record);
}

std::string Health::alert() const {
  if (history_.cut_off_since && term_.now() - *history_.cut_off_since > term_.watch.long_silence())
    return "the directory hears fewer than half of the servers";
  if (term_.watch.since(vouched_) > term_.watch.long_silence())
    return "the directory hears too few servers to be sure that its etcd has not gone back";
  return term_.now() < history_.doubted_until ? doubt_ : std::string();
}

Duration Health::probation_left(const ServerEntry& server) const {
  const auto history = history_.servers.find(server.record.id);
  const uint64_t served =
      history != history_.servers.end() ? std::min(history->second.well_for, probation_of(server)) : 0;
  return health_round_of(term_.settings) * static_cast<int64_t>(probation_of(server) - served);
}

std::string_view name_of(SickReason reason) {
  constexpr auto kNames = std::to_array<std::string_view>(
      {"none", "cut_from_hosts", "cut_from_only_host", "cut_from_servers", "stalls", "drops_out"});
  return raw(reason) < kNames.size() ? kNames.at(raw(reason)) : "unknown";
}

std::string explain(const ServerEntry& server) {
  const std::string address = format_address(server.address());
  switch (server.record.health.reason) {
    case SickReason::kCutFromHosts:
      return fmt::format("clients cannot reach it at {}", address);
    case SickReason::kCutFromOnlyHost:
      return fmt::format("the only machine with clients cannot reach it at {}", address);
    case SickReason::kCutFromServers:
      return fmt::format("other servers cannot reach it at {}", address);
    case SickReason::kStalls:
      return "it keeps stalling, as when it is short of CPU time or loses packets";
    case SickReason::kDropsOut:
      return "it keeps being evicted and coming back";
    case SickReason::kNone:
      break;
  }
  return {};
}

}  // namespace pagepool::directory
