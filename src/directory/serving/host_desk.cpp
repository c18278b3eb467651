#include "directory/serving/host_desk.h"

#include <fmt/core.h>

#include "directory/serving/format_gate.h"
#include "protocol/names.h"

namespace pagepool::directory {
namespace {

constexpr size_t kMostHosts = 65536;
constexpr size_t kMostFences = 4096;

/// The latest record of a client that has timed out, or null.
const HostRecord* timed_out_with(const Table& table, uint64_t nonce) {
  const auto& hosts = table.timed_out();
  const auto found = std::find_if(hosts.rbegin(), hosts.rend(),
                                  [&](const auto& listed) { return listed.second.nonce == nonce; });
  return found != hosts.rend() ? &found->second : nullptr;
}

/// The ids, live or timed out, of the client that has or had the id `host`.
std::vector<HostId> ids_of_client(const Table& table, HostId host) {
  if (table.hosts().contains(host) && table.hosts().at(host).first == HostId{}) return {host};
  const std::array lists{&table.hosts(), &table.timed_out()};
  HostId client = host;
  for (const auto* hosts : lists) {
    if (hosts->contains(host)) client = client_id(hosts->at(host));
  }
  std::vector<HostId> ids;
  for (const auto* hosts : lists) {
    for (const auto& [id, record] : *hosts) {
      if (client_id(record) == client) ids.push_back(id);
    }
  }
  return ids;
}

}  // namespace

HostDesk::HostDesk(Term& term, CachePermits& caches) : term_(term), caches_(caches) {
  for (const auto& [id, host] : term_.table.hosts()) {
    attendance_[id] = {.nonce = host.nonce, .heard = term_.now()};
    by_nonce_[host.nonce] = id;
  }
}

void HostDesk::on_enrol(LinkId link, const Enrol& enrol) {
  if (!FormatGate(term_).admits(link)) return;
  Outbox& outbox = term_.outbox;
  const HostId newest = term_.table.totals().newest_host;
  if ((!enrol.name.empty() && !is_valid_name(enrol.name)) || enrol.host > newest) return outbox.close(link);
  const auto& live = term_.table.hosts();
  if (live.contains(enrol.host) && live.at(enrol.host).nonce != enrol.nonce) return outbox.close(link);
  const bool is_live = by_nonce_.contains(enrol.nonce);
  const HostRecord* record =
      is_live ? &live.at(by_nonce_[enrol.nonce]) : timed_out_with(term_.table, enrol.nonce);
  // A late copy of a fenced client's first Enrol makes a new record with its nonce, which must not let it
  // back.
  if (enrol.host != HostId{} && (record == nullptr || client_id(*record) > enrol.host)) {
    outbox.send(link, Enrolled{enrol.host, true});
    return outbox.close(link);
  }
  if (!is_live && attendance_.size() >= kMostHosts) return outbox.close(link);

  const HostId host = is_live ? record->id : admit(link, enrol, record);
  Attendance& attendance = attendance_[host];
  if (attendance.link != kNoLink && outbox.peer(attendance.link)->arrival > outbox.peer(link)->arrival) {
    return outbox.close(link);
  }
  hang_up(attendance);
  attendance.link = link;
  attendance.heard = term_.now();
  outbox.peer(link)->host = host;
  const HostId agent = outbox.peer(link)->agent;
  if (HostRecord moved = live.at(host); std::exchange(moved.agent, agent) != agent) term_.record(moved);
  outbox.send(link, Enrolled{.host = host, .at = term_.table.bookmark(), .first = live.at(host).first});
  if (agent == HostId{}) term_.views.subscribe(link);
}

// A client that comes back gets a new id, so that to nodes a retirement is always final.
HostId HostDesk::admit(LinkId link, const Enrol& enrol, const HostRecord* earlier) {
  HostRecord record{.id = HostId{raw(term_.table.totals().newest_host) + 1},
                    .name = enrol.name,
                    .nonce = enrol.nonce,
                    .levels = term_.outbox.peer(link)->levels,
                    .agent = term_.outbox.peer(link)->agent};
  if (earlier != nullptr) {
    record.first = client_id(*earlier);
    record.calls = earlier->calls;
    term_.outbox.note("host_readmitted");
    term_.outbox.log(fmt::format("host {} is back", raw(record.first)));
  }
  by_nonce_[enrol.nonce] = record.id;
  attendance_[record.id].nonce = enrol.nonce;
  term_.record(record);
  term_.views.on_enrolled({record.id, enrol.nonce});
  return record.id;
}

void HostDesk::on_presence(HostId host, const Presence& presence) {
  Attendance& attendance = attendance_.at(host);
  attendance.heard = term_.now();
  attendance.expired = presence.expired;
  waits_.add(presence.waits, term_.now());
  term_.outbox.send(attendance.link, Presence{presence.expired});
}

void HostDesk::on_report(const Report& report) {
  for (const HostId host : report.leased_hosts) {
    const auto found = attendance_.find(host);
    if (found == attendance_.end()) continue;
    Attendance& attendance = found->second;
    attendance.leased = term_.now();
    if (term_.now() - attendance.heard > term_.settings.host_retirement / 2) attendance.cut_off = term_.now();
  }
}

void HostDesk::on_close(HostId host) {
  if (attendance_.contains(host)) hang_up(attendance_.at(host));
}

void HostDesk::on_leave(HostId host) {
  caches_.on_left(host);
  if (attendance_.contains(host)) retire(host);
}

void HostDesk::hang_up(Attendance& attendance) {
  term_.views.unsubscribe(attendance.link);
  term_.outbox.close(std::exchange(attendance.link, kNoLink));
}

void HostDesk::dismiss(HostId host) {
  by_nonce_.erase(attendance_.at(host).nonce);
  hang_up(attendance_.at(host));
  attendance_.erase(host);
}

void HostDesk::retire(HostId host) {
  for (const HostId id : ids_of_client(term_.table, host)) {
    term_.retire_host(id);
    const auto present = attendance_.find(id);
    if (present == attendance_.end()) continue;
    LinkId& link = present->second.link;
    if (link != kNoLink) term_.outbox.send(link, Enrolled{id, true});
    if (caches_.watches(id, link)) term_.views.unsubscribe(std::exchange(link, kNoLink));
    dismiss(id);
  }
}

void HostDesk::time_out(HostId host) {
  HostRecord record = term_.table.hosts().at(host);
  record.timed_out_at = term_.table.totals().index;
  term_.outbox.note("host_retired_for_silence");
  term_.outbox.log(fmt::format("retiring host {}, which is out of touch", raw(client_id(record))));
  term_.views.on_timed_out(host);
  term_.record(record);
  dismiss(host);
}

void HostDesk::forget_oldest_timed_out() {
  if (term_.table.timed_out().size() <= kMostTimedOut) return;
  std::vector<std::pair<uint64_t, HostId>> by_age;
  for (const auto& [id, host] : term_.table.timed_out()) by_age.emplace_back(host.timed_out_at, id);
  std::ranges::sort(by_age);
  by_age.resize(by_age.size() - kMostTimedOut);
  for (const auto& [index, host] : by_age) term_.retire_host(host);
}

Instant HostDesk::last_in_touch(HostId host) const {
  const Attendance& own = attendance_.at(host);
  const auto agent = attendance_.find(term_.table.hosts().at(host).agent);
  return std::max({own.heard, own.leased, agent != attendance_.end() ? agent->second.cut_off : Instant{}});
}

void HostDesk::run() {
  const Duration limit = term_.settings.host_retirement;
  if (!trigger_.fires(term_.now(), std::min<Duration>(limit / 8, 1s))) return;
  std::vector<HostId> absent;
  for (const auto& [host, attendance] : attendance_) {
    const Instant heard = last_in_touch(host);
    // After a stall of our own, a host gets a little time to be heard.
    if (term_.now() - heard > limit && term_.watch.since(heard) > limit / 64) absent.push_back(host);
  }
  for (const HostId host : absent) time_out(host);
  forget_oldest_timed_out();
}

bool HostDesk::fence(HostId host) {
  retire(host);
  if (fences_.size() >= kMostFences) fences_.clear();
  const uint64_t index = fences_.try_emplace(host, term_.table.totals().index).first->second;
  if (!caches_.has_stopped(host)) return false;
  // Evicted nodes that have not heard of it may still be serving, and a merge takes up what they hold.
  return term_.table.merging_by_region().empty() && term_.has_settled(index);
}

}  // namespace pagepool::directory
