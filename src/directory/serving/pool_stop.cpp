#include "directory/serving/pool_stop.h"

#include <fmt/core.h>

namespace pagepool::directory {
namespace {

/// kParking if its memory is only in memory, and kNone if the stop does not concern it.
AbsenceStep step_shown_by(const Join& join, const ServerEntry* server) {
  if (server == nullptr || server->record.declared_dead) return AbsenceStep::kNone;
  const ServerRecord& record = server->record;
  if (join.process == record.process) return AbsenceStep::kParking;
  if (join.parked_for != 0 && join.parked_for == record.absence.stop) return AbsenceStep::kParked;
  if (join.is_unparked) return AbsenceStep::kUnparked;
  if (join.inherits) return AbsenceStep::kParking;
  // The first shard of a server takes the port that it was given, and the others the next ones.
  const auto first_port = [](const ShardProfile& shard) { return shard.address.port - shard.shard_index; };
  if (join.profile.address.hostname != record.profile.address.hostname ||
      first_port(join.profile) != first_port(record.profile))
    return AbsenceStep::kNone;
  return AbsenceStep::kEmptied;
}

/// A stored step outlasts its server's process, so some of them may be off again.
bool have_all_been_back(const Table& table) {
  return is_stopped(table) && std::ranges::none_of(table.servers(), [](const auto& listed) {
           const AbsenceStep step = listed.second.record.absence.step;
           return step == AbsenceStep::kParking || step == AbsenceStep::kParked;
         });
}

}  // namespace

bool is_stopped(const Table& table) {
  return std::ranges::any_of(table.servers(), [](const auto& listed) { return listed.second.is_stopped(); });
}

bool waits_for_others(const Table& table, const Join& join) {
  if (!is_stopped(table)) return false;
  const ServerEntry* server = table.server_named(join.profile.server);
  const AbsenceStep step = step_shown_by(join, server);
  return step == AbsenceStep::kNone || (step != AbsenceStep::kParking && step == server->record.absence.step);
}

std::vector<const ServerEntry*> yet_to_answer(const Term& term) {
  std::vector<const ServerEntry*> silent;
  if (!have_all_been_back(term.table)) return silent;
  for (const auto& [id, server] : term.table.servers()) {
    if (server.is_stopped() && !term.return_call.is_answered_by(id)) silent.push_back(&server);
  }
  return silent;
}

// No repair is planned between these evictions, so no run goes on with one of its two servers.
void PoolStop::begin() {
  term_.outbox.note("pool_stopped");
  term_.add_event("pool_stopped", "the pool is stopped, and its servers park their memory on disk");
  for (const auto& [id, server] : term_.table.servers()) {
    const bool is_needed = std::ranges::any_of(
        server.evicted, [](const ShardEntry* shard) { return !shard->record.dead && !shard->runs.empty(); });
    if (is_needed || !server.members.empty()) {
      order_parking(server);
    } else if (server.record.absence.step != AbsenceStep::kNone) {
      term_.put_absence(server, {});
    }
    while (!server.members.empty()) term_.evict(*server.members.front(), true);
  }
}

void PoolStop::order_parking(const ServerEntry& server) {
  term_.put_absence(server, {.step = AbsenceStep::kParking, .stop = term_.table.totals().index});
}

void PoolStop::end(std::string_view reason) {
  term_.outbox.note("pool_started_again");
  term_.add_event("pool_started", fmt::format("the pool starts again, because {}", reason));
  for (const auto& [id, server] : term_.table.servers()) {
    if (server.is_stopped()) term_.put_absence(server, {});
  }
}

// A shard that gets no answer waits for `takeover` before it asks again.
void PoolStop::on_join(LinkId link, const Join& join) {
  const ServerEntry* named = term_.table.server_named(join.profile.server);
  const AbsenceStep step = step_shown_by(join, named);
  if (step == AbsenceStep::kParked) term_.parked_server_runs = true;
  if (step == AbsenceStep::kNone) return;
  const ServerEntry& server = *named;
  hear(server.record.id, link, join.process);
  if (waits_for_others(term_.table, join)) return end_if_all_answer();
  if (step != AbsenceStep::kParked) term_.parked_server_runs = false;  // It may have been that one.
  const Absence& absence = server.record.absence;
  if (step != AbsenceStep::kParking) {
    term_.put_absence(server, {.step = step, .stop = absence.stop});
    return end_if_all_answer();
  }
  // The process that was stopped has ended if another has spoken since, so its Join is a late one.
  const bool is_late = server.is_stopped() && join.process == server.record.process;
  if (absence.step != AbsenceStep::kParking && !is_late) order_parking(server);
  term_.outbox.send(link, errand_of(server));
  term_.outbox.close(link);
}

void PoolStop::hear(ServerId server, LinkId link, uint64_t process) {
  ReturnCall::Caller& caller = term_.return_call.callers[server];
  const ReturnCall::Arrival arrival = term_.outbox.peer(link)->arrival;
  // Those who have answered may have lost their power before this process began.
  if (caller.process != process) begin_call();
  if (caller.process != process || arrival > caller.arrival) caller = {process, link, arrival};
}

void PoolStop::begin_call() { term_.return_call.began = term_.outbox.latest_arrival(term_.now()); }

void PoolStop::end_if_all_are_back() {
  begin_call();
  end_if_all_answer();
}

void PoolStop::end_if_all_answer() {
  if (!have_all_been_back(term_.table)) return;
  const std::vector<const ServerEntry*> silent = yet_to_answer(term_);
  // A shard whose link is closed asks again at once.
  for (const ServerEntry* server : silent)
    term_.outbox.close(std::exchange(term_.return_call.callers[server->record.id].link, kNoLink));
  if (silent.empty() && !would_lose_pages()) end("its servers are back");
}

// Their disks may only have been mounted late.
bool PoolStop::would_lose_pages() const {
  const Table& table = term_.table;
  const transition::Fates fates = [&, present = term_.fates()](ShardId id) {
    const bool is_emptied = table.shard(id).server->record.absence.step == AbsenceStep::kEmptied;
    return is_emptied ? transition::Fate::kDead : present(id);
  };
  const auto nobody = [](ShardId /*beside*/) { return kNoShard; };
  bool loses = false;
  table.runs().for_each(kEverything, [&](Range /*range*/, const Placement& run) {
    const auto after = transition::repair(run, fates, nobody, table.next_epoch());
    loses = loses || (after && after->phase() == Phase::kLost);
  });
  return loses;
}

}  // namespace pagepool::directory
