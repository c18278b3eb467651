#include "directory/balancing/ports.h"

#include "base/median.h"
#include "directory/planning/move_planner.h"
#include "protocol/levels.h"

namespace pagepool::directory {
namespace {

/// Over the median server's. Threads that share their cores wait nearly so long.
constexpr Duration kLeastQueue = 3ms;
/// Times the median server's.
constexpr int kLongerQueue = 2;
/// Accesses a second for each server. Fewer fill no port, so moving them would empty none.
constexpr double kQuiet = 50;

Duration queue_at(const Loads& loads, const ServerEntry& server) {
  std::vector<Duration> queues;
  for (const ShardEntry* shard : server.members) {
    if (const Duration queue = loads.of(shard->id()).queue; queue > 0s)
      queues.push_back(std::min<Duration>(queue, 1h));
  }
  return queues.empty() ? Duration{} : lower_median(std::move(queues));
}

}  // namespace

FullPorts find_full_ports(const Term& term, const Loads& loads) {
  if (term.format_level() < kLevel7) return {};
  std::vector<const ServerEntry*> servers;
  std::vector<Duration> queues;
  std::vector<double> messages;
  std::vector<double> bytes;
  double accesses = 0;
  for (const auto& [id, server] : term.table.servers()) {
    if (server.members.empty() || server.usage.copies == 0) continue;
    servers.push_back(&server);
    queues.push_back(queue_at(loads, server));
    messages.push_back(loads.rate(server, &Loads::OfShard::messages));
    bytes.push_back(loads.rate(server, &Loads::OfShard::bytes));
    accesses += loads.rate(server);
  }
  if (accesses <= kQuiet * static_cast<double>(servers.size())) return {};

  FullPorts full{.usual = {lower_median(messages), lower_median(bytes)}};
  const Duration usual = lower_median(queues);
  const auto may_be_the_cause = [&](const ShardEntry* shard) {
    const auto copies = [](const Move& move) { return !move.swaps; };
    return count_moves(*shard, copies) > 0 || shard->repairing > 0;
  };
  for (size_t index = 0; index < servers.size(); ++index) {
    if (queues[index] >= std::max(usual + kLeastQueue, kLongerQueue * usual) &&
        std::ranges::none_of(servers[index]->members, may_be_the_cause))
      full.carried[servers[index]->record.id] = {messages[index], bytes[index]};
  }
  return full;
}

}  // namespace pagepool::directory
