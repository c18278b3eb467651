#include "directory/health/exams.h"

namespace pagepool::directory {
namespace {

/// Of each kind. One that is itself cut off then holds nobody up.
constexpr size_t kExaminers = 3;

std::vector<NodeId> ids_of(const ServerEntry& server) {
  std::vector<NodeId> ids(server.members.size());
  std::ranges::transform(server.members, ids.begin(), &NodeEntry::id);
  return ids;
}

}  // namespace

void Exams::on_presence(LinkId link, const Presence& presence) {
  if (presence.machine == MachineId{}) return;
  if (!presence.expired) {
    volunteers_[presence.machine] = {link, term_.now()};
  } else if (const auto found = volunteers_.find(presence.machine);
             found != volunteers_.end() && found->second.link == link) {
    volunteers_.erase(found);
  }
}

void Exams::on_echoed(NodeId node, bool by_host) {
  const NodeEntry* member = term_.table.member(node);
  if (member == nullptr || find(*member->server) == nullptr) return;
  Exam& exam = exams_.at(member->record.server);
  (by_host ? exam.reached_by_hosts : exam.reached_by_servers).insert(node);
  ++echoes_;
}

void Exams::begin(const ServerEntry& server, uint32_t probes) {
  if (find(server) != nullptr) return;
  const std::vector<const ServerEntry*> examiners = choose_servers(server);
  if (examiners.empty()) return;
  Exam& exam = exams_[server.record.id] = {.nodes = ids_of(server), .probes = probes};
  term_.views.flush();  // The examiners must know the nodes.
  for (const ServerEntry* examiner : examiners) {
    const LinkId link = term_.watch.contact(examiner->members[turn_ % examiner->members.size()]->id()).link;
    if (link == kNoLink) continue;
    exam.servers.push_back(examiner->record.id);
    exam.links.push_back(link);
  }
  for (size_t left = volunteers_.size(); left > 0 && exam.hosts.size() < kExaminers; --left) {
    auto next = volunteers_.upper_bound(last_machine_);
    if (next == volunteers_.end()) next = volunteers_.begin();
    last_machine_ = next->first;
    if (!is_linked(next->second.link)) continue;
    exam.hosts.emplace(next->first, next->second.link);
    exam.links.push_back(next->second.link);
  }
  send(exam);
}

void Exams::repeat() {
  for (const auto& [server, exam] : exams_) {
    if (exam.probes > 1) send(exam);
  }
}

void Exams::send(const Exam& exam) {
  for (const LinkId link : exam.links) {
    if (is_linked(link)) term_.outbox.send(link, Examine{exam.nodes, exam.probes});
  }
}

std::vector<const ServerEntry*> Exams::choose_servers(const ServerEntry& examinee) {
  std::vector<const ServerEntry*> others = chooser_.ready_servers();
  std::erase_if(others,
                [&](const ServerEntry* other) { return other == &examinee || other->members.empty(); });
  // Two servers on one machine could reach each other at addresses that nobody else can dial.
  const auto is_unfit = [&](const ServerEntry* other) { return !chooser_.is_fit(*other); };
  if (std::ssize(others) - std::ranges::count_if(others, is_unfit) >= 2) std::erase_if(others, is_unfit);
  if (others.size() <= kExaminers) return others;
  turn_ += kExaminers;
  std::rotate(others.begin(), others.begin() + static_cast<ptrdiff_t>(turn_ % others.size()), others.end());
  others.resize(kExaminers);
  return others;
}

const Exams::Exam* Exams::find(const ServerEntry& server) const {
  const auto found = exams_.find(server.record.id);
  return found != exams_.end() && found->second.nodes == ids_of(server) ? &found->second : nullptr;
}

Exams::Result Exams::result(const ServerEntry& server) const {
  const Exam* exam = find(server);
  Result result;
  if (exam == nullptr) return result;
  if (!exam->servers.empty()) result.by_servers = exam->reached_by_servers.size() == exam->nodes.size();
  if (exam->reached_by_hosts.size() == exam->nodes.size()) {
    result.by_hosts = true;
  } else if (std::ranges::any_of(exam->hosts, [&](const auto& host) { return is_linked(host.second); })) {
    result.by_hosts = false;
  }
  return result;
}

void Exams::clear() {
  exams_.clear();
  // A host is heard from once in each checkup, give or take a little.
  absl::erase_if(volunteers_, [&](const auto& volunteer) {
    return term_.now() - volunteer.second.heard > checkup_of(term_.settings) * 3 / 2;
  });
}

}  // namespace pagepool::directory
