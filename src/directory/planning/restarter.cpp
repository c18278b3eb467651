#include "directory/planning/restarter.h"

#include <fmt/core.h>

#include "directory/planning/drain_conditions.h"
#include "directory/planning/zones.h"

namespace pagepool::directory {
namespace {

/// A swap's slice is this part of the shard's copies. Under 1% of its primaries are then frozen at a time,
/// and all have changed places in about 128 beats, however large it is.
constexpr uint64_t kSlicesInShard = 512;
/// So that revocations and commits overlap. Swaps that are shorter than a slice need more.
constexpr size_t kSwapsAtOnce = 2;
constexpr size_t kShortSwapsAtOnce = 32;

bool has_lost_its_pages(const ServerEntry& server) {
  return std::ranges::any_of(
      server.evicted, [](const ShardEntry* shard) { return shard->record.dead && !shard->runs.empty(); });
}

}  // namespace

std::string why_not_restart(const Term& term, const ServerEntry& server, bool allow_same_zone) {
  const auto would_lose_pages = [&](const ShardEntry* shard) {
    const std::optional<Keeping>& keeping = term.watch.contact(shard->id()).keeping;
    return keeping && !keeping->outlives_process;
  };
  if (std::ranges::any_of(server.members, would_lose_pages))
    return fmt::format("the pages of {} would end with its process: its log says why", server.name());
  const auto shortfall = shortfall_without(term, std::array{&server}, allow_same_zone);
  if (forbids(shortfall, true)) {
    return fmt::format("writes would have no second copy while {} is away: {}", server.name(),
                       shortfall->explanation);
  }
  const Crowding crowding = crowding_after_drains(term.table, std::array{&server});
  if (crowding.pages == 0 || allow_same_zone) return {};
  return fmt::format(
      "{} pages would have both copies in zone {} while {} is away, and would be lost with it. Add a server "
      "to another zone, or give --allow-same-zone",
      crowding.pages, crowding.zone, server.name());
}

void Restarter::run(bool draining) {
  if (!trigger_.fires(term_.now(), term_.watch.tick(), busy_ ? mover_.endings() + term_.watch.revision() : 0))
    return;
  obstacle_.clear();
  busy_ = false;
  for (const auto& [id, server] : term_.table.servers()) {
    const AbsenceStep& step = server.record.absence.step;
    if (step == AbsenceStep::kHandingOver) hand_over(server, draining);
    if (step == AbsenceStep::kAway) await(server);
    if (step == AbsenceStep::kReturning) take_back(server);
    busy_ = busy_ || (server.is_to_restart() && step != AbsenceStep::kQueued);
  }
  if (!busy_) begin_next(draining);
}

void Restarter::begin_next(bool draining) {
  for (const auto& [id, server] : term_.table.servers()) {
    if (server.record.absence.step != AbsenceStep::kQueued || drops_order(server)) continue;
    obstacle_ = find_obstacle(server, draining);
    if (!obstacle_.empty()) continue;
    Absence absence = server.record.absence;
    absence.step = AbsenceStep::kHandingOver;
    absence.since = term_.table.totals().horizon;
    term_.put_absence(server, absence);
    roll_call_ = 0;
    busy_ = true;
    return hand_over(server, draining);
  }
}

bool Restarter::drops_order(const ServerEntry& server) {
  const bool is_new = server.record.process != server.record.absence.process;
  const bool has_left =
      server.record.declared_dead || (server.members.empty() && term_.stays_drained(server));
  if (!is_new && !has_left) return false;
  term_.put_absence(server, {is_new ? AbsenceStep::kRestarted : AbsenceStep::kNone});
  return true;
}

bool Restarter::is_ready(const ServerEntry& server) const {
  return server.is_complete() && std::ranges::all_of(server.members, [&](const ShardEntry* shard) {
           return term_.watch.is_ready(shard->id()) && term_.watch.contact(shard->id()).keeping;
         });
}

std::string Restarter::find_obstacle(const ServerEntry& server, bool draining) const {
  const Table& table = term_.table;
  if (table.damaged_pages() > 0) return "waiting for pages that are short of copies to be repaired";
  if (draining) return "waiting for a drain to end";
  for (const auto& [id, other] : table.servers()) {
    if ((&other == &server || other.usage.copies > 0) && !is_ready(other))
      return fmt::format("waiting to hear from {}", other.name());
    if (other.is_sick() && server.partners.contains(id)) return fmt::format("{} is sick", other.name());
  }
  if (term_.watch.contact(server.members.front()->id()).stopping != Stopping::kNo)
    return fmt::format("{} is stopping", server.name());
  return why_not_restart(term_, server, server.record.absence.stop == kInOneZone);
}

void Restarter::hand_over(const ServerEntry& server, bool draining) {
  if (drops_order(server)) return;
  const uint64_t roll_call = std::exchange(roll_call_, 0);
  obstacle_ = find_obstacle(server, draining);
  if (!obstacle_.empty()) {
    // Perhaps only the rebalancer can make the room, and that waits for a hand-over.
    if (obstacle_ == why_not_restart(term_, server, server.record.absence.stop == kInOneZone)) {
      Absence absence = server.record.absence;
      absence.step = AbsenceStep::kQueued;
      term_.put_absence(server, absence);
    }
    return;
  }
  // A limited move can take hours, and the eviction would cancel it anyway.
  mover_.cancel_if([&](Range /*range*/, const Move& move) {
    return !move.swaps || term_.table.shard(move.from).server != &server;
  });
  for (const ShardEntry* shard : server.members)
    start_swaps(*shard, [&] { return mover_.replicas_on(*shard, true); });
  if (server.usage.primaries > 0) return;

  // The table may list a partner that died a moment ago. None can have reported an index that is new now.
  if (roll_call == 0) term_.record(server.record);
  roll_call_ = roll_call != 0 ? roll_call : term_.table.totals().index;
  if (term_.has_settled(roll_call_)) send_away(server);
}

void Restarter::send_away(const ServerEntry& server) {
  Absence absence = server.record.absence;
  absence.step = AbsenceStep::kAway;
  absence.deadline_unix_ms = unix_ms() + absence.patience_ms;
  term_.put_absence(server, absence);
  term_.outbox.note("server_sent_to_restart");
  term_.add_event("server_restarting", fmt::format("{} is restarting", server.name()));
  while (!server.members.empty()) term_.evict(*server.members.front(), true);
}

// A deadline that is too far ahead was set by a leader with another date.
bool Restarter::is_overdue(const Absence& absence) const {
  return unix_ms() > absence.deadline_unix_ms ||
         unix_ms() + 2 * absence.patience_ms < absence.deadline_unix_ms;
}

void Restarter::await(const ServerEntry& server) {
  Absence absence = server.record.absence;
  if (has_lost_its_pages(server)) return fail(server, "has lost its pages");
  if (is_ready(server) && !chooser_.is_on_trial(server)) {
    absence.step = AbsenceStep::kReturning;
    absence.process = server.record.process;
    term_.put_absence(server, absence);
  } else if (is_overdue(absence) && term_.watch.since(Instant{}) > term_.watch.long_silence()) {
    fail(server, "did not come back in time");
  }
}

void Restarter::take_back(const ServerEntry& server) {
  const Absence& absence = server.record.absence;
  if (server.record.process != absence.process || (!server.is_complete() && is_overdue(absence)))
    return fail(server, "came back, but did not stay");
  const auto was_handed_over = [&](Range range) {
    return !server.is_emptying() && term_.table.runs().find(range.first)->value.primary_since > absence.since;
  };
  bool is_done = server.is_complete() && std::ranges::all_of(server.evicted, [](const ShardEntry* shard) {
                   return shard->runs.empty();
                 });
  for (const ShardEntry* shard : server.members) {
    const auto primaries = [&] {
      std::vector<Replica> replicas = mover_.replicas_on(*shard, false, was_handed_over);
      for (Replica& replica : replicas) replica = {replica.range, replica.mate, replica.holder, true};
      return replicas;
    };
    start_swaps(*shard, primaries);
    is_done = is_done && primaries().empty() && count_moves(*shard, [&](const Move& move) {
                                                  return move.swaps && move.to == shard->id();
                                                }) == 0;
  }
  if (!is_done) return;
  term_.outbox.note("server_restarted");
  term_.add_event("server_restarted", fmt::format("{} is back with its pages", server.name()));
  term_.put_absence(server, {AbsenceStep::kRestarted});
}

void Restarter::start_swaps(const ShardEntry& shard, const std::function<std::vector<Replica>()>& primaries) {
  const uint64_t slice =
      std::max<uint64_t>(term_.settings.move_slice_pages, shard.usage.copies / kSlicesInShard);
  while (true) {
    uint64_t pages = 0;
    shard.moves.for_each(kEverything, [&](Range range, const Move& /*move*/) { pages += range.size(); });
    if (shard.moves.size() >= (pages < slice ? kShortSwapsAtOnce : kSwapsAtOnce)) return;
    std::vector<Replica> replicas = primaries();
    std::erase_if(replicas, [&](const Replica& replica) { return !mover_.can_send(replica); });
    if (replicas.empty()) return;
    mover_.swap(replicas.front(), slice);
  }
}

void Restarter::fail(const ServerEntry& server, std::string_view reason) {
  term_.outbox.note("restart_failed");
  term_.add_event("restart_failed",
                  fmt::format("{} {}, so no other server is restarted", server.name(), reason));
  term_.put_absence(server, {AbsenceStep::kFailed});
  for (const auto& [id, other] : term_.table.servers()) {
    if (other.is_to_restart()) term_.put_absence(other, {});
  }
}

}  // namespace pagepool::directory
