#include "directory/health/probe_runs.h"

namespace pagepool::directory {
namespace {

/// Of each kind. One that is itself cut off then holds nobody up.
constexpr size_t kProbers = 3;
/// From each prober.
constexpr int kTrainsInHealthRound = 7;

std::vector<ShardId> ids_of(const ServerEntry& server) {
  std::vector<ShardId> ids(server.members.size());
  std::ranges::transform(server.members, ids.begin(), &ShardEntry::id);
  return ids;
}

}  // namespace

void ProbeRuns::on_presence(LinkId link, const Presence& presence) {
  if (presence.machine == MachineId{}) return;
  if (!presence.expired) {
    volunteers_[presence.machine] = {link, term_.now()};
    return;
  }
  const auto found = volunteers_.find(presence.machine);
  if (found != volunteers_.end() && found->second.link == link) volunteers_.erase(found);
  ask_lapsed(link);
}

// It is not listed among the probers, so its silence counts for nothing.
void ProbeRuns::ask_lapsed(LinkId link) {
  for (auto& [server, probe_run] : probe_runs_) {
    if (probe_run.lapsed_wanted == 0) continue;
    --probe_run.lapsed_wanted;
    term_.outbox.send(link, ProbeRequest{.shards = probe_run.shards, .probes = 1, .bare = true});
  }
}

void ProbeRuns::on_echoed(ShardId shard, bool by_client) {
  const ShardEntry* member = term_.table.member(shard);
  if (member == nullptr || find(*member->server) == nullptr) return;
  ProbeRun& probe_run = probe_runs_.at(member->record.server);
  (by_client ? probe_run.reached_by_clients : probe_run.reached_by_servers).insert(shard);
  ++echoes_;
}

void ProbeRuns::begin(const ServerEntry& server, uint32_t probes) {
  if (find(server) != nullptr) return;
  const std::vector<const ServerEntry*> probers = choose_servers(server);
  if (probers.empty()) return;
  ProbeRun& probe_run = probe_runs_[server.record.id] = {.shards = ids_of(server), .probes = probes};
  term_.views.flush();  // The probers must know the shards.
  for (const ServerEntry* prober : probers) {
    const LinkId link = term_.watch.contact(prober->members[turn_ % prober->members.size()]->id()).link;
    if (link == kNoLink) continue;
    probe_run.servers.push_back(prober->record.id);
    probe_run.links.push_back(link);
  }
  for (size_t left = volunteers_.size(); left > 0 && probe_run.clients.size() < kProbers; --left) {
    auto next = volunteers_.upper_bound(last_machine_);
    if (next == volunteers_.end()) next = volunteers_.begin();
    last_machine_ = next->first;
    if (!is_linked(next->second.link)) continue;
    probe_run.clients.emplace(next->first, next->second.link);
    probe_run.links.push_back(next->second.link);
  }
  // Only a client can show that such a server is well again.
  if (probe_run.clients.empty() && server.is_cut_from_clients()) probe_run.lapsed_wanted = kProbers;
  if (probes > 1 && !probe_run.links.empty()) {
    next_train_ = probe_run.next_train = term_.now();
  } else {
    for (const LinkId link : probe_run.links) ask(link, probe_run);
  }
}

Instant ProbeRuns::repeat() {
  const Instant now = term_.now();
  if (now < next_train_) return next_train_;
  next_train_ = kNever;
  for (auto& [server, probe_run] : probe_runs_) {
    if (now >= probe_run.next_train) {
      send_train(probe_run);
      const Duration gap =
          health_round_of(term_.settings) / kTrainsInHealthRound / std::ssize(probe_run.links);
      probe_run.next_train = std::max(probe_run.next_train + gap, now + gap / 2);
    }
    next_train_ = std::min(next_train_, probe_run.next_train);
  }
  return next_train_;
}

// A train goes to a few shards in turn, or it would fill the port that it is to test. Each prober covers all
// with a train to spare, and the probers begin at different shards, so that together they do so much sooner.
void ProbeRuns::send_train(ProbeRun& probe_run) {
  const size_t prober = probe_run.trains % probe_run.links.size();
  const size_t turn = probe_run.trains++ / probe_run.links.size() + prober;
  const size_t count = probe_run.shards.size();
  const size_t some = (count + kTrainsInHealthRound - 2) / (kTrainsInHealthRound - 1);
  ProbeRequest request{.probes = probe_run.probes};
  for (size_t next = 0; next < some; ++next)
    request.shards.push_back(probe_run.shards[(turn * some + next) % count]);
  if (is_linked(probe_run.links[prober])) term_.outbox.send(probe_run.links[prober], request);
}

void ProbeRuns::ask(LinkId link, const ProbeRun& probe_run) {
  if (is_linked(link)) term_.outbox.send(link, ProbeRequest{probe_run.shards, probe_run.probes});
}

std::vector<const ServerEntry*> ProbeRuns::choose_servers(const ServerEntry& probed) {
  std::vector<const ServerEntry*> others = chooser_.ready_servers();
  std::erase_if(others, [&](const ServerEntry* other) { return other == &probed || other->members.empty(); });
  // Two servers on one machine could reach each other at addresses that nobody else can dial.
  const auto is_unfit = [&](const ServerEntry* other) { return !chooser_.is_fit(*other); };
  if (std::ssize(others) - std::ranges::count_if(others, is_unfit) >= 2) std::erase_if(others, is_unfit);
  if (others.size() <= kProbers) return others;
  turn_ += kProbers;
  std::rotate(others.begin(), others.begin() + static_cast<ptrdiff_t>(turn_ % others.size()), others.end());
  others.resize(kProbers);
  return others;
}

const ProbeRuns::ProbeRun* ProbeRuns::find(const ServerEntry& server) const {
  const auto found = probe_runs_.find(server.record.id);
  return found != probe_runs_.end() && found->second.shards == ids_of(server) ? &found->second : nullptr;
}

ProbeRuns::Result ProbeRuns::result(const ServerEntry& server) const {
  const ProbeRun* probe_run = find(server);
  Result result;
  if (probe_run == nullptr) return result;
  if (!probe_run->servers.empty())
    result.by_servers = probe_run->reached_by_servers.size() == probe_run->shards.size();
  if (probe_run->reached_by_clients.size() == probe_run->shards.size()) {
    result.by_clients = true;
  } else if (std::ranges::any_of(probe_run->clients,
                                 [&](const auto& client) { return is_linked(client.second); })) {
    result.by_clients = false;
  }
  return result;
}

void ProbeRuns::clear() {
  probe_runs_.clear();
  // A client is heard from once in each health round, give or take a little.
  absl::erase_if(volunteers_, [&](const auto& volunteer) {
    return term_.now() - volunteer.second.heard > health_round_of(term_.settings) * 3 / 2;
  });
}

}  // namespace pagepool::directory
