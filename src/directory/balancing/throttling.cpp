#include "directory/balancing/throttling.h"

#include <fmt/core.h>

#include "directory/term/probation.h"
#include "protocol/health_timing.h"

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
/// A shard that uses or is denied less of its time than this has some to spare. Then there is no hurry, and
/// the lack must last for so many health rounds, since a hypervisor's share keeps changing.
constexpr uint32_t kShortOfTime = 75;
constexpr int kRoundsOfLack = 5;
/// Fewer have no median to speak of, and the others would get too much more to do.
constexpr size_t kLeastServers = 4;

/// A shard's sample covers a second, so the last of these is from after the last step.
constexpr uint32_t kRoundsForStep = 2;
/// A full port carries as much as ever when pages are taken away. Below this part, its delay has another
/// cause.
constexpr double kStillFull = 0.75;
/// Of a thread's time. Beyond it, the queue may be that of a thread which only has much to do.
constexpr double kMostBusy = 0.5;
/// A full port is slow if it carries this part of the median's messages or bytes, and no more than all of
/// both.
constexpr double kSlow = 0.9;
/// A step takes this part of the copies from a server whose port is slow, and as many primaries.
constexpr uint64_t kStep = 5;
/// Clients that wait for each answer give all servers the same work, and their queue stands at the slowest,
/// however small the difference. So this part is taken on trial, from at most one server in so many. If the
/// queue stays, the others soon do more.
constexpr uint64_t kStepOnTrial = 16;
constexpr int64_t kOneOnTrialIn = 8;
constexpr uint32_t kMostTrials = 4;

CpuShares mean_of_shards(const Watch& watch, const ServerEntry& server) {
  CpuShares sum;
  for (const ShardEntry* shard : server.members) {
    sum.used += std::min(watch.contact(shard->id()).cpu.used, 100U);
    sum.denied += std::min(watch.contact(shard->id()).cpu.denied, 100U);
  }
  const auto shards = static_cast<uint32_t>(server.members.size());
  return {sum.used / shards, sum.denied / shards};
}

using Shares = std::vector<std::pair<const ServerEntry*, CpuShares>>;

uint32_t median_of(Shares& shares, uint32_t CpuShares::*part) {
  const auto middle = shares.begin() + std::ssize(shares) / 2;
  std::ranges::nth_element(shares, middle, {}, [&](const auto& each) { return each.second.*part; });
  return middle->second.*part;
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
  absl::erase_if(cases_, [&](auto& listed) {
    auto& [id, known] = listed;
    const auto server = term_.table.servers().find(id);
    const bool is_gone =
        server == term_.table.servers().end() || server->second.record.process != known.process;
    // Lost packets can pass for a full port, and sickness has a probation of its own.
    if (!is_gone && server->second.is_sick()) known.port = {};
    const Instant until = std::max(known.cpu.until, known.port.until);
    if (is_gone || observed_ >= until) {
      known.limit.reset();
      term_.watch.set_slow(id, false);
    }
    const bool is_watched = known.full_rounds > 0 || known.lacking_since != kNever;
    return is_gone || (!is_watched && observed_ > until + kForgivenAfter * health_round_of(term_.settings));
  });
  Shares shares;
  for (const auto& [id, server] : term_.table.servers()) {
    if (!server.members.empty()) shares.emplace_back(&server, mean_of_shards(term_.watch, server));
  }
  // A new leader knows nothing of those that have yet to report.
  if (shares.size() < kLeastServers || !term_.watch.has_gathered()) return;
  const CpuShares usual{median_of(shares, &CpuShares::used), median_of(shares, &CpuShares::denied)};
  for (const auto& [server, own] : shares) {
    const bool is_busy = own.used > kMoreUsed * usual.used && own.used > usual.used + kLeastMoreUsed;
    const auto is_denied = [&, denied = own.denied](uint32_t least) {
      return denied >= std::max(usual.denied + least, kMoreDenied * usual.denied) && !is_busy;
    };
    if (is_denied(kLeastDenied)) {
      on_lack(*server, own, usual);
    } else if (const auto known = cases_.find(server->record.id); known != cases_.end()) {
      known->second.lacking_since = kNever;
      // One that hovers at the limit must not take its primaries back and forth.
      if (observed_ < known->second.cpu.until && is_denied(kLeastDenied / 2))
        known->second.cpu.extend(observed_, first_probation());
    }
  }
}

Duration Throttling::first_probation() const {
  return health_round_of(term_.settings) * static_cast<int64_t>(probation_after(1));
}

void Throttling::on_lack(const ServerEntry& server, CpuShares own, CpuShares usual) {
  Case& known = case_of(server);
  known.lacked_cpu = observed_;
  known.lacking_since = std::min(known.lacking_since, observed_);
  const bool can_wait = own.used + own.denied < kShortOfTime && observed_ >= known.cpu.until &&
                        observed_ - known.lacking_since < kRoundsOfLack * health_round_of(term_.settings);
  if (can_wait || !known.cpu.extend(observed_, first_probation())) return;
  ++findings_;
  term_.outbox.note("server_found_throttled");
  term_.add_event("server_throttled",
                  fmt::format("{} is throttled: it is denied {}% of its CPU time, where {}% is usual",
                              server.name(), own.denied, usual.denied));
}

void Throttling::observe_ports() {
  const FullPorts full =
      term_.table.servers().size() < kLeastServers ? FullPorts{} : find_full_ports(term_, loads_);
  for (auto& [id, known] : cases_) {
    if (!full.carried.contains(id)) known.full_rounds = 0;
  }
  // Servers report at different moments, so while the load rises some seem to lag.
  const PortLoad before = std::exchange(usual_, full.usual);
  const PortLoad usual{std::min(before.messages, usual_.messages), std::min(before.bytes, usual_.bytes)};
  for (const auto& [id, carried] : full.carried) {
    const ServerEntry& server = term_.table.servers().at(id);
    if (server.is_sick()) continue;
    const auto is_busy = [&](const ShardEntry* shard) { return loads_.of(shard->id()).busy > kMostBusy; };
    if (term_.now() < case_of(server).cpu.until) {
      // Reads go through a backup too, and it has said why it is late.
      if (++case_of(server).full_rounds < kRoundsForStep) continue;
      lower_limit(server, kStep);
      term_.watch.set_slow(id, true);
    } else if (std::ranges::none_of(server.members, is_busy)) {
      on_full_port(server, carried, usual);
    }
  }
}

void Throttling::lower_limit(const ServerEntry& server, uint64_t one_in) {
  const Usage& usage = server.usage;
  const uint64_t step = std::max<uint64_t>(usage.copies / one_in, 1);
  Case& known = case_of(server);
  known.full_rounds = 0;
  known.limit = Limit{usage.primaries - std::min(usage.primaries, step), usage.copies - step};
  ++findings_;
}

void Throttling::on_full_port(const ServerEntry& server, PortLoad carried, PortLoad usual) {
  Case& known = case_of(server);
  const bool has_limit = term_.now() < known.port.until;
  if (known.full_rounds++ == 0 && !has_limit) known.capacity = {};
  known.capacity = {std::max(known.capacity.messages, carried.messages),
                    std::max(known.capacity.bytes, carried.bytes)};
  const auto [least, most] = known.capacity.shares_of(usual);
  const bool is_slow = (least <= kSlow && most <= 1) || term_.watch.is_slow(server.record.id);
  if (known.full_rounds < kRoundsForStep || most > kMoreUsed ||
      carried.shares_of(known.capacity).second < kStillFull || (!is_slow && !may_try(known)))
    return;

  known.trials = (known.port.extend(term_.now(), term_.settings.pin_time) ? 0 : known.trials) + 1;
  lower_limit(server, is_slow ? kStep : kStepOnTrial);
  if (!is_slow || term_.watch.is_slow(server.record.id)) return;
  term_.watch.set_slow(server.record.id, true);
  term_.outbox.note("slow_port_found");
  term_.add_event("server_throttled",
                  fmt::format("{} is throttled: its port is full with {:.0f}% of the usual traffic",
                              server.name(), 100 * least));
}

bool Throttling::may_try(const Case& known) const {
  if (!term_.table.rebalance().enabled || term_.table.rebalance().paused) return false;
  if (term_.now() < known.port.until) return known.trials < kMostTrials;
  const auto is_on_trial = [&](const auto& other) {
    return term_.now() < other.second.port.until && !term_.watch.is_slow(other.first);
  };
  return std::ranges::count_if(cases_, is_on_trial) <
         std::max<int64_t>(std::ssize(term_.table.servers()) / kOneOnTrialIn, 1);
}

bool Throttling::lacks_cpu(const ServerEntry& server) const {
  return case_of(server).lacked_cpu == observed_;
}

bool Throttling::is_throttled(const ServerEntry& server) const {
  return term_.now() < case_of(server).cpu.until ||
         (!server.members.empty() && term_.watch.is_slow(server.record.id));
}

std::optional<Limit> Throttling::limit_of(const ServerEntry& server) const {
  const Case& known = case_of(server);
  if (term_.now() >= known.cpu.until) return known.limit;
  return Limit{0, known.limit ? known.limit->copies : UINT64_MAX};
}

}  // namespace pagepool::directory
