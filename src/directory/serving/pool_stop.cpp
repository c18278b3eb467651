#include "directory/serving/pool_stop.h"

#include <absl/container/btree_set.h>
#include <fmt/core.h>

#include "directory/serving/predecessors.h"

namespace pagepool::directory {
namespace {

/// kParking if its memory is only in memory, and kNone if the stop does not concern it.
AbsenceStep step_shown_by(const Join& join, const ServerEntry* server) {
  if (server == nullptr || server->record.declared_dead) return AbsenceStep::kNone;
  const ServerRecord& record = server->record;
  if (join.process == record.process) {
    // One that was never admitted and found no memory would park nothing over a file that is mounted late.
    const auto is_its = [&](const ShardEntry* shard) { return shard->record.process == join.process; };
    const bool is_empty = !join.inherits && join.predecessor == kNoShard && !server->evicted.empty() &&
                          std::ranges::none_of(server->evicted, is_its);
    return is_empty ? AbsenceStep::kEmptied : AbsenceStep::kParking;
  }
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

bool has_step(const Table& table, AbsenceStep step) {
  return std::ranges::any_of(table.servers(),
                             [&](const auto& listed) { return listed.second.record.absence.step == step; });
}

}  // namespace

bool is_stopped(const Table& table) {
  return std::ranges::any_of(table.servers(), [](const auto& listed) { return listed.second.is_stopped(); });
}

bool is_to_resume(const Table& table) {
  return std::ranges::any_of(table.servers(), [](const auto& listed) {
    return listed.second.is_stopped() && listed.second.record.absence.process == kToResume;
  });
}

bool waits_for_others(const Table& table, const Join& join) {
  if (!is_stopped(table)) return false;
  const ServerEntry* server = table.server_named(join.profile.server);
  const AbsenceStep step = step_shown_by(join, server);
  return step == AbsenceStep::kNone || (step != AbsenceStep::kParking && step == server->record.absence.step);
}

// Only its own word shows whether the file that a server has read back was its latest.
bool may_switch_off(const Term& term) {
  const auto is_on_disk = [&](const auto& listed) {
    const AbsenceStep step = listed.second.record.absence.step;
    return step != AbsenceStep::kParking &&
           (step != AbsenceStep::kUnparked || term.stop_call.is_answered_by(listed.first));
  };
  return is_stopped(term.table) && !is_to_resume(term.table) &&
         std::ranges::all_of(term.table.servers(), is_on_disk);
}

std::vector<const ServerEntry*> yet_to_answer(const Term& term) {
  std::vector<const ServerEntry*> silent;
  if (!is_to_resume(term.table)) return silent;
  for (const auto& [id, server] : term.table.servers()) {
    if (server.is_stopped() && !term.stop_call.is_answered_by(id)) silent.push_back(&server);
  }
  return silent;
}

std::vector<const ShardEntry*> emptied_shards(const Term& term) {
  std::vector<const ShardEntry*> emptied;
  for (const auto& [id, server] : term.table.servers()) {
    const AbsenceStep step = server.record.absence.step;
    if (!server.is_stopped() || step == AbsenceStep::kParking) continue;
    for (const ShardEntry* shard : server.evicted) {
      if (step == AbsenceStep::kEmptied || term.stop_call.is_empty(id, shard->record.shard_index))
        emptied.push_back(shard);
    }
  }
  return emptied;
}

void PoolStop::begin() {
  term_.outbox.note("pool_stopped");
  term_.add_event("pool_stopped", "the pool is stopped, and its servers park their memory on disk");
  send_all_away();
}

void PoolStop::take_over() {
  if (is_stopped(term_.table)) send_all_away();
}

// No repair is planned between these evictions, so no run goes on with one of its two servers.
void PoolStop::send_all_away() {
  const uint64_t stop = term_.table.totals().index;
  for (const auto& [id, server] : term_.table.servers()) {
    const bool is_needed = std::ranges::any_of(
        server.evicted, [](const ShardEntry* shard) { return !shard->record.dead && !shard->runs.empty(); });
    // One that has drained and ended stays a member for some seconds, and would never park.
    const bool takes_part = std::ranges::any_of(server.members, [&](const ShardEntry* shard) {
      return !shard->runs.empty() || !term_.watch.has_lost_touch(shard->id());
    });
    const Absence absence =
        is_needed || takes_part ? Absence{.step = AbsenceStep::kParking, .stop = stop} : Absence{};
    if (!server.is_stopped() && server.record.absence.step != absence.step)
      term_.put_absence(server, absence);
    while (!server.members.empty()) term_.evict(*server.members.front(), true);
  }
}

void PoolStop::set_resuming(bool resumes) {
  if (!is_stopped(term_.table) || is_to_resume(term_.table) == resumes) return;
  for (const auto& [id, server] : term_.table.servers()) {
    Absence absence = server.record.absence;
    absence.process = resumes ? kToResume : 0;
    if (server.is_stopped()) term_.put_absence(server, absence);
  }
  end_if_all_are_back();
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
  if (step == AbsenceStep::kNone) return;
  const ServerEntry& server = *named;
  const Arrival arrival = term_.outbox.peer(link)->arrival;
  if (term_.stop_call.is_late(server.record.id, join, arrival)) return;
  const bool has_copies = !join.retained_copies.empty() && !has_old_memory(server, join);
  const bool is_news = term_.stop_call.hear(server.record.id, join, has_copies, link, arrival,
                                            term_.outbox.latest_arrival(term_.now()));
  Absence absence = server.record.absence;
  const bool has_changed = std::exchange(absence.step, step) != step;
  if (step == AbsenceStep::kParking) absence.stop = term_.table.totals().index;
  if (has_changed) term_.put_absence(server, absence);
  if (step == AbsenceStep::kParking) {
    term_.outbox.send(link, errand_of(server));
    return term_.outbox.close(link);
  }
  if (has_changed || is_news) end_if_all_answer();
}

void PoolStop::end_if_all_are_back() {
  term_.stop_call.begin(term_.outbox.latest_arrival(term_.now()));
  end_if_all_answer();
}

void PoolStop::end_if_all_answer() {
  if (!is_to_resume(term_.table) || has_step(term_.table, AbsenceStep::kParking)) return;
  // A shard whose link is closed asks again at once.
  for (const LinkId link : term_.stop_call.take_old_links()) term_.outbox.close(link);
  if (yet_to_answer(term_).empty() && !would_lose_pages()) end("its servers are back");
}

// Their disks may only have been mounted late.
bool PoolStop::would_lose_pages() const {
  const Table& table = term_.table;
  absl::btree_set<ShardId> emptied;
  for (const ShardEntry* shard : emptied_shards(term_)) emptied.insert(shard->id());
  const transition::Fates fates = [&, present = term_.fates()](ShardId id) {
    return emptied.contains(id) ? transition::Fate::kDead : present(id);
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
