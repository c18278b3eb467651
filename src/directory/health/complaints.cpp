#include "directory/health/complaints.h"

namespace pagepool::directory {
namespace {

/// Pairs of a machine and a server. More than this in one checkup is trouble everywhere.
constexpr size_t kMostComplaints = 65536;
/// How many times as long as the usual server one must stall to be singled out.
constexpr int kWorse = 4;
/// For how many checkups a pool counts as slow, once most of its servers have stalled in one.
constexpr int kSlowSpell = 6;

/// The longest time that more than half of the `voters`, and at least two, have met.
Duration met_by_most(std::vector<Duration> stalls, size_t voters) {
  const size_t needed = std::max<size_t>(voters / 2 + 1, 2);
  if (stalls.size() < needed) return {};
  std::ranges::sort(stalls, std::greater());
  return stalls[needed - 1];
}

}  // namespace

template <typename Id>
void Complaints::file(absl::btree_map<Id, Complaint> Case::*side, Id from,
                      const std::vector<Trouble>& troubles) {
  // A server is as bad as its worst shard.
  absl::btree_map<ServerId, Trouble> worst;
  for (const Trouble& trouble : std::span(troubles).first(std::min(troubles.size(), kMostTroubles))) {
    const NodeEntry* node = term_.table.member(trouble.node);
    if (node == nullptr) continue;
    Trouble& known = worst[node->record.server];
    known.stalled = std::max(known.stalled, std::min(trouble.stalled, checkup_of(term_.settings)));
    known.unreachable = known.unreachable || trouble.unreachable;
  }
  for (const auto& [server, trouble] : worst) {
    if (filed_ >= kMostComplaints) return;
    const auto [entry, added] = (cases_[server].*side).try_emplace(from);
    filed_ += added ? 1 : 0;
    entry->second.stalled += trouble.stalled;
    entry->second.unreachable += trouble.unreachable ? 1 : 0;
  }
}

void Complaints::on_report(NodeId node, const Report& report) {
  file(&Case::from_servers, term_.table.node(node).record.server, report.troubles);
}

void Complaints::on_presence(HostId host, const Presence& presence) {
  // Without a lease it has no links to speak of.
  if (presence.machine == MachineId{} || presence.expired) return;
  Witness& witness = witnesses_[presence.machine];
  ++witness.reports;
  if (presence.busy) witness.busy.insert(host);
  file(&Case::from_hosts, presence.machine, presence.troubles);
}

// A machine whose report has just missed this checkup still counts, as one with no complaint.
Complaints::Turnout Complaints::count_turnout() const {
  absl::btree_map<MachineId, bool> busy;
  for (const auto* heard : {&witnesses_, &last_witnesses_}) {
    for (const auto& [machine, witness] : *heard) busy[machine] |= !witness.busy.empty();
  }
  const auto is_busy = [](const auto& machine) { return machine.second; };
  return {busy.size(), static_cast<size_t>(std::ranges::count_if(busy, is_busy))};
}

bool Complaints::is_cut_from_hosts(const Case& filed, Turnout turnout) const {
  const auto cannot_reach = [&](const auto& from) {
    return 2 * from.second.unreachable > witnesses_.at(from.first).reports;
  };
  return 2 * static_cast<size_t>(std::ranges::count_if(filed.from_hosts, cannot_reach)) > turnout.present;
}

Duration Complaints::stalls_of(const ServerEntry& server, const Case& filed, Turnout turnout,
                               const Exams::Exam* exam) const {
  std::vector<Duration> partners;
  std::vector<Duration> hosts;
  std::vector<Duration> examining_servers;
  std::vector<Duration> examining_hosts;
  for (const auto& [from, complaint] : filed.from_servers) {
    if (server.partners.contains(from)) partners.push_back(complaint.stalled);
    if (exam != nullptr && std::ranges::count(exam->servers, from) > 0)
      examining_servers.push_back(complaint.stalled);
  }
  for (const auto& [from, complaint] : filed.from_hosts) {
    if (const auto busy = std::ssize(witnesses_.at(from).busy); busy > 0)
      hosts.push_back(complaint.stalled / busy);
    if (exam != nullptr && exam->hosts.contains(from)) examining_hosts.push_back(complaint.stalled);
  }
  const Duration longest =
      std::max({met_by_most(partners, server.partners.size()), met_by_most(hosts, turnout.busy),
                met_by_most(examining_servers, exam != nullptr ? exam->servers.size() : 0),
                met_by_most(examining_hosts, exam != nullptr ? exam->hosts.size() : 0)});
  return std::min(longest, checkup_of(term_.settings));
}

absl::btree_map<ServerId, Ailment> Complaints::conclude(const Exams& exams) {
  struct Finding {
    ServerId server{};
    bool cut = false;
    Duration stalled{};
  };
  const Turnout turnout = count_turnout();
  std::vector<Finding> findings;
  // Only the servers that are in use show what is usual.
  std::vector<Duration> usual_stalls;
  size_t cut_in_use = 0;
  size_t controls = 0;
  size_t stalling_controls = 0;
  for (const auto& [id, server] : term_.table.servers()) {
    if (server.members.empty()) continue;
    const Case& filed = cases_[id];
    const Finding& found = findings.emplace_back(Finding{
        id, is_cut_from_hosts(filed, turnout), stalls_of(server, filed, turnout, exams.find(server))});
    if (server.usage.copies == 0) continue;
    usual_stalls.push_back(found.stalled);
    cut_in_use += found.cut ? 1 : 0;
    if (server.is_sick() || exams.find(server) == nullptr) continue;
    ++controls;
    stalling_controls += found.stalled > Duration{} ? 1 : 0;
  }
  std::ranges::sort(usual_stalls);
  const Duration usual = usual_stalls.empty() ? Duration{} : usual_stalls[(usual_stalls.size() - 1) / 2];
  if (usual > Duration{}) term_.watch.expect_slowness_for(kSlowSpell * checkup_of(term_.settings));

  absl::btree_map<ServerId, Ailment> ailments;
  for (const Finding& found : findings) {
    if (found.cut && 2 * cut_in_use <= usual_stalls.size()) {
      ailments[found.server] = turnout.present > 1 ? Ailment::kCutFromHosts : Ailment::kCutFromOnlyHost;
    } else if (found.stalled >= std::max(stall_of(term_.settings), kWorse * usual) &&
               2 * stalling_controls <= controls) {
      ailments[found.server] = Ailment::kStalls;
    }
  }
  if (filed_ >= kMostComplaints) ailments.clear();
  cases_.clear();
  filed_ = 0;
  last_witnesses_ = std::exchange(witnesses_, {});
  return ailments;
}

}  // namespace pagepool::directory
