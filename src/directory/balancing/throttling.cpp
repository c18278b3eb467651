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
/// Fewer have no median to speak of, and the others would get too much more to do.
constexpr size_t kLeastServers = 4;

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

void Throttling::observe() {
  observed_ = term_.now();
  absl::erase_if(cases_, [&](const auto& listed) {
    const auto server = term_.table.servers().find(listed.first);
    return server == term_.table.servers().end() || server->second.record.process != listed.second.process ||
           observed_ - listed.second.lacked_cpu > kForgivenAfter * health_round_of(term_.settings);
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
    if (own.denied >= std::max(usual.denied + kLeastDenied, kMoreDenied * usual.denied) && !is_busy)
      on_lack(*server, own, usual);
  }
}

void Throttling::on_lack(const ServerEntry& server, CpuShares own, CpuShares usual) {
  const bool is_news = !is_throttled(server);
  Case& known = cases_[server.record.id];
  known = {server.record.process, known.strikes + (is_news ? 1 : 0), observed_};
  if (!is_news) return;
  ++findings_;
  term_.outbox.note("server_found_throttled");
  term_.add_event("server_throttled",
                  fmt::format("{} is throttled: it is denied {}% of its CPU time, where {}% is usual",
                              server.name(), own.denied, usual.denied));
}

bool Throttling::lacks_cpu(const ServerEntry& server) const {
  const auto found = cases_.find(server.record.id);
  return found != cases_.end() && found->second.lacked_cpu == observed_;
}

Duration Throttling::probation_left(const ServerEntry& server) const {
  const auto found = cases_.find(server.record.id);
  if (found == cases_.end() || server.members.empty()) return {};
  const Duration probation =
      health_round_of(term_.settings) * static_cast<int64_t>(probation_after(found->second.strikes));
  return std::max(found->second.lacked_cpu + probation - term_.now(), Duration{});
}

}  // namespace pagepool::directory
