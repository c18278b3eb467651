#include "directory/health/health.h"

#include <fmt/core.h>

#include "directory/planning/capacity.h"

namespace pagepool::directory {
namespace {

/// Of the checkups that are remembered. One pause, however long, spoils at most three before it ends in an
/// eviction.
constexpr size_t kFailuresToBeSick = 4;
/// With 5% of the packets lost, an examiner then meets a stall in nine checkups of ten.
constexpr uint32_t kProbesToWatch = 4;
constexpr int kTrainsInCheckup = 7;
constexpr size_t kControls = 3;
constexpr size_t kReturnsToBeSick = 3;

// In checkups.
constexpr uint64_t kReturnsRemembered = 60;
constexpr uint64_t kFirstProbation = 10;
constexpr uint32_t kMostDoublings = 8;
constexpr uint64_t kForgivenAfter = 3600;

uint64_t probation_of(const ServerEntry& server) {
  return kFirstProbation << (std::clamp(server.record.health.strikes, 1U, kMostDoublings + 1) - 1);
}

/// When most servers look sick, the fault is more likely somewhere else.
bool can_spare_one_more(const Table& table) {
  size_t running = 0;
  size_t sick = 1;
  for (const auto& [id, server] : table.servers()) {
    running += server.members.empty() ? 0 : 1;
    sick += server.is_sick() ? 1 : 0;
  }
  return 2 * sick <= running;
}

}  // namespace

void Health::on_presence(LinkId link, HostId host, const Presence& presence) {
  exams_.on_presence(link, presence);
  complaints_.on_presence(host, presence);
}

void Health::run() {
  if (trains_.fires(term_.now(), checkup_of(term_.settings) / kTrainsInCheckup)) exams_.repeat();
  if (checkup_.fires(term_.now(), checkup_of(term_.settings))) check_up();
  if (news_.fires(term_.now(), term_.watch.tick(), term_.watch.revision() + exams_.echoes()))
    pass_newcomers();
}

void Health::pass_newcomers() {
  for (const ServerEntry* server : std::vector(chooser_.ready_servers())) {
    if (term_.watch.is_examined(*server)) continue;
    exams_.begin(*server, 1);
    if (!exams_.result(*server).passed()) continue;
    term_.outbox.note("server_passed_its_exam");
    term_.watch.on_examined(*server);
  }
}

void Health::check_up() {
  const Table& table = term_.table;
  auto complaints = complaints_.conclude(exams_);
  absl::erase_if(charts_, [&](const auto& chart) { return !table.servers().contains(chart.first); });
  const ServerEntry* to_evict = nullptr;
  for (const auto& [id, server] : table.servers()) {
    Chart& chart = charts_[id];
    if (chart.process != server.record.process)
      chart = {.process = server.record.process, .known_to_hosts = server.usage.copies > 0};
    ++chart.age;
    // One that has stopped altogether is for the Detector.
    const auto was_heard = [&](const NodeEntry* node) {
      const Contact& contact = term_.watch.contact(node->id());
      return contact.seen && term_.now() - contact.heard <= checkup_of(term_.settings);
    };
    if (!server.is_complete() || !std::ranges::any_of(server.members, was_heard)) continue;
    check(server, chart, complaints[id]);
    if (to_evict == nullptr && should_evict(server, chart)) to_evict = &server;
  }
  // One at a time, because the next may then hold the only whole copy of some pages.
  if (to_evict != nullptr) {
    charts_.at(to_evict->record.id).known_to_hosts = false;
    term_.outbox.note("sick_server_evicted");
    term_.evict(*to_evict, explain(*to_evict));
  }

  begin_exams();
}

void Health::begin_exams() {
  const Table& table = term_.table;
  exams_.clear();
  bool has_suspect = false;
  std::vector<const ServerEntry*> controls;
  for (const auto& [id, server] : table.servers()) {
    const Chart& chart = charts_.at(id);
    if (!server.is_complete()) continue;
    // A server that holds nothing meets no traffic that could show it up.
    const bool awaits_pages = chart.age <= kRemembered && server.usage.copies == 0 && table.pages() > 0;
    if (server.is_sick() || awaits_pages) exams_.begin(server, kProbesToWatch);
    if (server.is_sick() || server.usage.copies == 0) continue;
    has_suspect = has_suspect || chart.failed.any();
    if (chart.failed.none() && controls.size() < kControls) controls.push_back(&server);
  }
  // When hosts use mostly one server, a fault of their own network looks like that server's. Pages that go to
  // others tell the two apart.
  if (!has_suspect) return;
  for (const ServerEntry* control : controls) exams_.begin(*control, kProbesToWatch);
}

void Health::check(const ServerEntry& server, Chart& chart, Ailment complaint) {
  const NodeId newest = std::ranges::max(server.members, {}, &NodeEntry::id)->id();
  const NodeId former = std::exchange(chart.newest_node, newest);
  const bool has_returned = former != kNoNode && former != newest;
  std::erase_if(chart.returns, [&](uint64_t age) { return chart.age - age > kReturnsRemembered; });
  if (has_returned && !server.is_sick()) chart.returns.push_back(chart.age);

  const Ailment ailment = diagnose(server, complaint);
  chart.failed <<= 1;
  chart.failed[0] = ailment != Ailment::kNone;
  if (chart.failed[0] || has_returned) {
    chart.well_for = 0;
  } else if (!server.is_sick() || has_shown_recovery(server)) {
    ++chart.well_for;
  }

  const HealthRecord health = server.record.health;
  if (!server.is_sick()) chart.known_to_hosts = server.usage.copies > 0;
  if (chart.failed[0] && chart.failed.count() >= kFailuresToBeSick) {
    declare(server, ailment);
  } else if (chart.returns.size() >= kReturnsToBeSick) {
    chart.returns.clear();
    declare(server, Ailment::kDropsOut);
  } else if (server.is_sick() && chart.well_for >= probation_of(server)) {
    term_.outbox.note("server_trusted_again");
    term_.outbox.log(fmt::format("{} is well again", server.name()));
    put(server, {.strikes = health.strikes});
  } else if (health.strikes > 0 && chart.well_for >= kForgivenAfter) {
    put(server, {});
  }
}

Ailment Health::diagnose(const ServerEntry& server, Ailment complaint) const {
  if (term_.watch.is_examined(server) && !server.is_sick()) return complaint;
  const Exams::Result exam = exams_.result(server);
  if (exam.by_servers == false) return Ailment::kCutFromServers;
  if (complaint != Ailment::kNone || exam.by_hosts != false) return complaint;
  return exams_.find(server)->hosts.size() > 1 ? Ailment::kCutFromHosts : Ailment::kCutFromOnlyHost;
}

// Once the hosts have gone, the lack of complaints says nothing of their way to it.
bool Health::has_shown_recovery(const ServerEntry& server) const {
  const Exams::Result exam = exams_.result(server);
  return exam.passed() && (!server.is_cut_from_hosts() || exam.by_hosts == true);
}

void Health::declare(const ServerEntry& server, Ailment ailment) {
  const HealthRecord health = server.record.health;
  if (health.ailment == ailment) return;
  if (server.is_sick()) return put(server, {ailment, health.strikes});
  if (server.usage.copies > 0 && !can_spare_one_more(term_.table)) return;
  put(server, {ailment, health.strikes + 1});
  term_.outbox.note("server_found_sick");
  term_.outbox.log(fmt::format("{} is sick: {}", server.name(), explain(server)));
  mover_.cancel_if(
      [&](Range /*range*/, const Move& move) { return term_.table.node(move.to).server == &server; });
}

void Health::put(const ServerEntry& server, HealthRecord health) {
  ServerRecord record = server.record;
  record.health = health;
  term_.record(record);
}

// An eviction hands all its primaries to their backups at once, and the repair needs nothing from it. Moves
// would wait for it at every step. It keeps its copies meanwhile, so one more crash still loses nothing.
bool Health::should_evict(const ServerEntry& server, const Chart& chart) const {
  const Table& table = term_.table;
  const Ailment ailment = server.record.health.ailment;
  if (!chart.failed[0] || (ailment != Ailment::kStalls && ailment != Ailment::kCutFromHosts)) return false;
  // Hosts need no way to a backup, but every write waits for one that stalls.
  const bool holds_up_accesses = ailment == Ailment::kStalls && chart.known_to_hosts;
  if (server.usage.primaries == 0 && !holds_up_accesses) return false;
  // With nowhere else to go its copies would only come back, and that too would stall.
  const auto shortfall = find_shortfall(table, servers_that_take_copies(table, &server), 0);
  if (ailment == Ailment::kStalls && shortfall && !shortfall->only_of_reserve) return false;

  const auto is_in_touch = [&](const auto& partner) {
    return term_.watch.is_in_touch(table.servers().at(partner.first));
  };
  return table.copies_on_evicted_nodes() == 0 && !holds_only_copy(table, server) &&
         std::ranges::all_of(server.partners, is_in_touch);
}

Duration Health::probation_left(const ServerEntry& server) const {
  const auto chart = charts_.find(server.record.id);
  const uint64_t served = chart != charts_.end() ? std::min(chart->second.well_for, probation_of(server)) : 0;
  return checkup_of(term_.settings) * static_cast<int64_t>(probation_of(server) - served);
}

std::string_view name_of(Ailment ailment) {
  constexpr auto kNames = std::to_array<std::string_view>(
      {"none", "cut_from_hosts", "cut_from_only_host", "cut_from_servers", "stalls", "drops_out"});
  return raw(ailment) < kNames.size() ? kNames.at(raw(ailment)) : "unknown";
}

std::string explain(const ServerEntry& server) {
  const std::string address = format_address(server.address());
  switch (server.record.health.ailment) {
    case Ailment::kCutFromHosts:
      return fmt::format("hosts cannot reach it at {}", address);
    case Ailment::kCutFromOnlyHost:
      return fmt::format("the only machine with hosts cannot reach it at {}", address);
    case Ailment::kCutFromServers:
      return fmt::format("other servers cannot reach it at {}", address);
    case Ailment::kStalls:
      return "it keeps stalling, as when it is short of CPU time or loses packets";
    case Ailment::kDropsOut:
      return "it keeps being evicted and coming back";
    case Ailment::kNone:
      break;
  }
  return {};
}

}  // namespace pagepool::directory
