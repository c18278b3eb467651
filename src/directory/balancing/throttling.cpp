#include "directory/balancing/throttling.h"

#include <fmt/core.h>

#include "directory/term/probation.h"
#include "protocol/health_timing.h"
#include "protocol/levels.h"

namespace pagepool::directory {
namespace {

/// In percent, over what the median server is denied. One pause, however long, makes at most 20.
constexpr uint32_t kLeastDenied = 30;
/// Times that.
constexpr uint32_t kMoreDenied = 3;
/// Where all share their cores, the thread with the most work waits the most. So a server that uses this many
/// times the median's time, or over this percentage more, is only busy.
constexpr double kMoreUsed = 1.25;
constexpr uint32_t kLeastMoreUsed = 5;
/// Fewer have no median to speak of, and the others would get too much more to do.
constexpr size_t kLeastServers = 4;

/// A port is full if this share of the heartbeats queue, and `kMoreDenied` times the median server's.
constexpr double kLeastQueued = 0.5;
/// Reports cover more than one round, so by the last of these they are all from after the last step.
constexpr uint32_t kRoundsForStep = 2;
/// Of a thread's time. Beyond it, the queue may be the thread's.
constexpr double kMostBusy = 0.5;
/// Accesses a second at the mean server. Fewer fill no port, so moving them would empty none.
constexpr double kQuiet = 50;
/// A full port that carries at most this much of the median's work is slow.
constexpr double kSlow = 0.85;
/// A step takes this part of the copies from a server whose port is slow, and as many primaries.
constexpr uint64_t kStep = 4;
/// Clients that wait for each answer give all servers the same work, and their queue stands at the slowest,
/// however small the difference. So this part is taken on trial, from at most one server in so many. If the
/// queue stays, the others soon do more.
constexpr uint64_t kStepOnTrial = 16;
constexpr size_t kOneOnTrialIn = 8;

CpuShares mean_of_shards(const Watch& watch, const ServerEntry& server) {
  CpuShares sum;
  for (const ShardEntry* shard : server.members) {
    sum.used += std::min(watch.contact(shard->id()).cpu.used, 100U);
    sum.denied += std::min(watch.contact(shard->id()).cpu.denied, 100U);
  }
  const auto shards = static_cast<uint32_t>(server.members.size());
  return {sum.used / shards, sum.denied / shards};
}

struct Port {
  const ServerEntry* server = nullptr;
  double queued = 0;
  double messages = 0;
  double bytes = 0;
};

template <typename Item, typename Part>
Part median_of(std::vector<Item> items, Part Item::*part) {
  const auto middle = items.begin() + std::ssize(items) / 2;
  std::ranges::nth_element(items, middle, {}, part);
  return *middle.*part;
}

/// The share of its shards' latest heartbeats that have waited in a queue.
double queued_share(const Watch& watch, const ServerEntry& server) {
  double sum = 0;
  for (const ShardEntry* shard : server.members) {
    const auto& queued = watch.contact(shard->id()).queued;
    sum += static_cast<double>(queued.count()) / static_cast<double>(queued.size());
  }
  return sum / static_cast<double>(server.members.size());
}

}  // namespace

bool Probation::extend(Instant now, Duration first) {
  const bool begins = now >= until;
  strikes += begins ? 1 : 0;
  until = now + first * static_cast<int64_t>(probation_after(strikes) / probation_after(1));
  return begins;
}

Throttling::Case& Throttling::case_of(const ServerEntry& server) {
  return cases_.try_emplace(server.record.id, Case{server.record.process}).first->second;
}

const Throttling::Case& Throttling::case_of(const ServerEntry& server) const {
  static const Case none;
  const auto found = cases_.find(server.record.id);
  return found != cases_.end() && !server.members.empty() ? found->second : none;
}

void Throttling::observe() {
  observed_ = term_.now();
  absl::erase_if(cases_, [&](const auto& listed) {
    const auto& [id, known] = listed;
    const auto server = term_.table.servers().find(id);
    const bool is_gone = server == term_.table.servers().end() || server->second.record.process != known.process;
    if (is_gone || observed_ >= known.port.until) term_.watch.set_slow(id, false);
    const Instant forgiven = std::max(known.cpu.until, known.port.until) + kForgivenAfter * health_round_of(term_.settings);
    return is_gone || (known.queued_rounds == 0 && observed_ > forgiven);
  });
  std::vector<const ServerEntry*> servers;
  for (const auto& [id, server] : term_.table.servers()) {
    if (!server.members.empty()) servers.push_back(&server);
  }
  // A new leader knows nothing of those that have yet to report.
  if (servers.size() < kLeastServers || !term_.watch.has_gathered()) return;
  std::vector<CpuShares> shares;
  shares.reserve(servers.size());
  for (const ServerEntry* server : servers) shares.push_back(mean_of_shards(term_.watch, *server));
  const CpuShares usual{median_of(shares, &CpuShares::used), median_of(shares, &CpuShares::denied)};
  for (size_t index = 0; index < servers.size(); ++index) {
    const CpuShares own = shares[index];
    const bool is_busy = own.used > kMoreUsed * usual.used && own.used > usual.used + kLeastMoreUsed;
    if (own.denied >= std::max(usual.denied + kLeastDenied, kMoreDenied * usual.denied) && !is_busy)
      on_lack(*servers[index], own, usual);
  }
}

void Throttling::on_lack(const ServerEntry& server, CpuShares own, CpuShares usual) {
  Case& known = case_of(server);
  known.lacked_cpu = observed_;
  if (!known.cpu.extend(observed_, health_round_of(term_.settings) * static_cast<int64_t>(probation_after(1)))) return;
  ++findings_;
  term_.outbox.note("server_found_throttled");
  term_.add_event("server_throttled",
                  fmt::format("{} is throttled: it is denied {}% of its CPU time, where {}% is usual",
                              server.name(), own.denied, usual.denied));
}

void Throttling::observe_ports() {
  using OfShard = Loads::OfShard;
  std::vector<Port> ports;
  double accesses = 0;
  for (const auto& [id, server] : term_.table.servers()) {
    if (const auto known = cases_.find(id); known != cases_.end()) {
      const uint64_t held = server.usage.primaries + server.usage.copies;
      known->second.is_shedding = held < std::exchange(known->second.held, held) && term_.watch.is_slow(id);
    }
    if (server.members.empty() || server.usage.copies == 0) continue;
    ports.push_back({&server, queued_share(term_.watch, server), loads_.rate(server, &OfShard::messages), loads_.rate(server, &OfShard::carried)});
    accesses += loads_.rate(server);
  }
  if (ports.size() < kLeastServers || term_.format_level() < kLevel7) return;
  const Port usual{nullptr, median_of(ports, &Port::queued), median_of(ports, &Port::messages), median_of(ports, &Port::bytes)};
  const bool is_quiet = accesses < kQuiet * static_cast<double>(ports.size()) || usual.messages <= 0 || usual.bytes <= 0;
  // Copies are not counted as work, and a step must end before its effect shows.
  const auto may_be_the_cause = [&](const ShardEntry* shard) {
    return !shard->moves.empty() || shard->repairing > 0 || loads_.of(shard->id()).busy > kMostBusy;
  };
  for (const Port& port : ports) {
    const ServerEntry& server = *port.server;
    if (port.queued > 0.3 || server.name() == "s0" || server.name() == "s1") fmt::print(stderr, "DBG {} q {:.2f}/{:.2f} m {:.2f} b {:.2f} {} {} moves {}\n", server.name(), port.queued, usual.queued, port.messages / usual.messages, port.bytes / usual.bytes, server.usage.primaries, server.usage.copies, server.members[0]->moves.size());
    const bool is_full = !is_quiet && port.queued >= std::max(kLeastQueued, kMoreDenied * usual.queued) &&
                         !lacks_cpu(server) && std::ranges::none_of(server.members, may_be_the_cause);
    // A port is short of packets or of bytes, and one that carries more of either may only be busy.
    const double work = is_full ? std::max(port.messages / usual.messages, port.bytes / usual.bytes) : 0;
    if (!is_full || work > kMoreUsed) {
      if (cases_.contains(server.record.id)) case_of(server).queued_rounds = 0;
    } else if (++case_of(server).queued_rounds >= kRoundsForStep) {
      lower_limit(server, work);
    }
  }
}

void Throttling::lower_limit(const ServerEntry& server, double work) {
  const Instant now = term_.now();
  Case& known = case_of(server);
  known.queued_rounds = 0;
  const auto is_on_trial = [&](const auto& other) {
    return now < other.second.port.until && !term_.watch.is_slow(other.first);
  };
  const size_t most_on_trial = std::max<size_t>(term_.table.servers().size() / kOneOnTrialIn, 1);
  if (work > kSlow && now >= known.port.until && std::cmp_greater_equal(std::ranges::count_if(cases_, is_on_trial), most_on_trial))
    return;
  known.port.extend(now, term_.settings.pin_time);
  const Usage& usage = server.usage;
  const uint64_t step = std::max<uint64_t>(usage.copies / (work > kSlow ? kStepOnTrial : kStep), 1);
  known.limit = {usage.primaries - std::min(usage.primaries, step), usage.copies - step};
  known.held = usage.primaries + usage.copies;
  ++findings_;
  if (work > kSlow || term_.watch.is_slow(server.record.id)) return;
  term_.watch.set_slow(server.record.id, true);
  term_.outbox.note("slow_port_found");
  term_.add_event("server_throttled", fmt::format("{} is throttled: its port is full with {:.0f}% of the usual traffic", server.name(), 100 * work));
}

bool Throttling::lacks_cpu(const ServerEntry& server) const { return case_of(server).lacked_cpu == observed_; }

bool Throttling::is_shedding(const ServerEntry& server) const { return case_of(server).is_shedding; }

bool Throttling::is_throttled(const ServerEntry& server) const {
  return term_.now() < case_of(server).cpu.until || (!server.members.empty() && term_.watch.is_slow(server.record.id));
}

// A swap copies nothing, and a backup needs little CPU time.
std::optional<Limit> Throttling::limit_of(const ServerEntry& server) const {
  const Case& known = case_of(server);
  std::optional<Limit> limit;
  if (term_.now() < known.port.until) limit = known.limit;
  if (term_.now() < known.cpu.until) limit = Limit{0, limit ? limit->copies : UINT64_MAX};
  return limit;
}

}  // namespace pagepool::directory
