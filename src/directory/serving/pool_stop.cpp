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
  if (join.is_unparked) {
    const bool is_early =
        record.absence.step == AbsenceStep::kParked && record.absence.process == join.process;
    return is_early ? AbsenceStep::kParked : AbsenceStep::kUnparked;
  }
  if (join.inherits) return AbsenceStep::kParking;
  // The first shard of a server takes the port that it was given, and the others the next ones.
  const auto first_port = [](const ShardProfile& shard) { return shard.address.port - shard.shard_index; };
  if (join.profile.address.hostname != record.profile.address.hostname ||
      first_port(join.profile) != first_port(record.profile))
    return AbsenceStep::kNone;
  return AbsenceStep::kEmptied;
}

/// Some of them may be off again.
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

// A server that is listed as parked may be reading its disk, after which the pool goes on and frees them all.
bool may_switch_off(const Term& term) {
  bool is_held = false;
  for (const auto& [id, server] : term.table.servers()) {
    const AbsenceStep step = server.record.absence.step;
    if (step == AbsenceStep::kParking) return false;
    is_held = is_held || (step == AbsenceStep::kParked && term.stop_call.is_held_by(id));
  }
  return is_held;
}

std::vector<const ServerEntry*> yet_to_answer(const Term& term) {
  std::vector<const ServerEntry*> silent;
  if (!have_all_been_back(term.table)) return silent;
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

// No repair is planned between these evictions, so no run goes on with one of its two servers.
void PoolStop::begin() {
  term_.outbox.note("pool_stopped");
  term_.add_event("pool_stopped", "the pool is stopped, and its servers park their memory on disk");
  const uint64_t stop = term_.table.totals().index;
  for (const auto& [id, server] : term_.table.servers()) {
    const bool is_needed = std::ranges::any_of(
        server.evicted, [](const ShardEntry* shard) { return !shard->record.dead && !shard->runs.empty(); });
    // One that has drained and ended stays a member for some seconds, and would never park.
    const bool takes_part = std::ranges::any_of(server.members, [&](const ShardEntry* shard) {
      return !shard->runs.empty() || !term_.watch.has_lost_touch(shard->id());
    });
    if (is_needed || takes_part) {
      order_parking(server, stop);
    } else if (server.record.absence.step != AbsenceStep::kNone) {
      term_.put_absence(server, {});
    }
    while (!server.members.empty()) term_.evict(*server.members.front(), true);
  }
}

void PoolStop::order_parking(const ServerEntry& server, uint64_t stop) {
  term_.put_absence(server, {.step = AbsenceStep::kParking, .stop = stop});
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
  const Absence& absence = server.record.absence;
  const Arrival arrival = term_.outbox.peer(link)->arrival;
  if (term_.stop_call.is_late(server.record.id, join, arrival)) return;
  const bool has_copies = !join.retained_copies.empty() && !has_old_memory(server, join);
  const bool is_news = term_.stop_call.hear(server.record.id, join, has_copies, link, arrival,
                                            term_.outbox.latest_arrival(term_.now()));
  if (step == AbsenceStep::kParking) {
    if (absence.step != step) order_parking(server, term_.table.totals().index);
    term_.outbox.send(link, errand_of(server));
    return term_.outbox.close(link);
  }
  if (step == AbsenceStep::kParked && term_.stop_call.is_answer(arrival))
    count_others_as_parked(absence.stop);
  if (absence.step == step && !is_news) return;
  if (absence.step != step) term_.put_absence(server, {.step = step, .stop = absence.stop});
  end_if_all_answer();
}

// A parked server has outlasted their starts, so those were reboots, and the power has yet to be cut. One
// that was told to park again may have done so after the cut.
void PoolStop::count_others_as_parked(uint64_t stop) {
  for (const auto& [id, server] : term_.table.servers()) {
    const Absence& absence = server.record.absence;
    const uint64_t process = term_.stop_call.process_of(id);
    if (absence.step != AbsenceStep::kUnparked || process == 0 || absence.stop < stop) continue;
    term_.outbox.note("server_back_before_the_cut");
    term_.put_absence(server, {.step = AbsenceStep::kParked, .process = process, .stop = absence.stop});
  }
}

void PoolStop::end_if_all_are_back() {
  term_.stop_call.begin(term_.outbox.latest_arrival(term_.now()));
  end_if_all_answer();
}

void PoolStop::end_if_all_answer() {
  if (!have_all_been_back(term_.table)) return;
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
