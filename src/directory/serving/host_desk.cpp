#include "directory/serving/host_desk.h"

#include <fmt/core.h>

#include "directory/serving/format_gate.h"
#include "protocol/names.h"

namespace pagepool::directory {
namespace {

constexpr size_t kMostHosts = 65536;
constexpr size_t kMostFences = 4096;

}  // namespace

HostDesk::HostDesk(Term& term, CachePermits& caches) : term_(term), caches_(caches) {
  for (const auto& [id, host] : term_.table.hosts()) {
    attendance_[id].heard = term_.now();
    by_nonce_[host.nonce] = id;
  }
}

void HostDesk::on_enrol(LinkId link, const Enrol& enrol) {
  if (!FormatGate(term_).admits(link)) return;
  Outbox& outbox = term_.outbox;
  const HostId newest = term_.table.totals().newest_host;
  if ((!enrol.name.empty() && !is_valid_name(enrol.name)) || enrol.host > newest) return outbox.close(link);
  if (enrol.host != HostId{} && !attendance_.contains(enrol.host)) {
    outbox.send(link, Enrolled{enrol.host, true});
    return outbox.close(link);
  }
  if (enrol.host == HostId{} && !by_nonce_.contains(enrol.nonce) && attendance_.size() < kMostHosts) {
    by_nonce_[enrol.nonce] = HostId{raw(newest) + 1};
    term_.record(HostRecord{.id = by_nonce_[enrol.nonce],
                            .name = enrol.name,
                            .nonce = enrol.nonce,
                            .levels = outbox.peer(link)->levels,
                            .agent = outbox.peer(link)->agent});
    term_.views.on_enrolled({by_nonce_[enrol.nonce], enrol.nonce});
  }
  const auto known = by_nonce_.find(enrol.nonce);
  if (known == by_nonce_.end() || (enrol.host != HostId{} && enrol.host != known->second))
    return outbox.close(link);

  const HostId host = known->second;
  Attendance& attendance = attendance_[host];
  if (attendance.link != kNoLink && outbox.peer(attendance.link)->arrival > outbox.peer(link)->arrival) {
    return outbox.close(link);
  }
  hang_up(attendance);
  attendance.link = link;
  attendance.heard = term_.now();
  outbox.peer(link)->host = host;
  const HostId agent = outbox.peer(link)->agent;
  if (HostRecord record = term_.table.hosts().at(host); std::exchange(record.agent, agent) != agent)
    term_.record(record);
  outbox.send(link, Enrolled{.host = host, .at = term_.table.bookmark()});
  if (agent == HostId{}) term_.views.subscribe(link);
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

void HostDesk::retire(HostId host) {
  by_nonce_.erase(term_.table.hosts().at(host).nonce);
  term_.retire_host(host);
  Attendance& attendance = attendance_.at(host);
  if (attendance.link != kNoLink) term_.outbox.send(attendance.link, Enrolled{host, true});
  if (caches_.watches(host, attendance.link))
    term_.views.unsubscribe(std::exchange(attendance.link, kNoLink));
  hang_up(attendance);
  attendance_.erase(host);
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
  for (const HostId host : absent) {
    term_.outbox.note("host_retired_for_silence");
    term_.outbox.log(fmt::format("retiring host {}, which is out of touch", raw(host)));
    retire(host);
  }
}

bool HostDesk::fence(HostId host) {
  if (attendance_.contains(host)) retire(host);
  if (fences_.size() >= kMostFences) fences_.clear();
  const uint64_t index = fences_.try_emplace(host, term_.table.totals().index).first->second;
  if (!caches_.has_stopped(host)) return false;
  // Evicted nodes that have not heard of it may still be serving, and a merge takes up what they hold.
  return term_.table.merging_by_region().empty() && term_.has_settled(index);
}

}  // namespace pagepool::directory
