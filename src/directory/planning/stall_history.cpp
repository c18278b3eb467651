#include "directory/planning/stall_history.h"

namespace pagepool::directory {
namespace {

/// A stall is forgotten after one or two of these.
constexpr Duration kGeneration = 30s;

}  // namespace

void StallHistory::sample() {
  if (term_.now() >= turnover_) {
    longest_earlier_ = std::exchange(longest_, {});
    turnover_ = term_.now() + kGeneration;
    absl::erase_if(heard_, [&](const auto& entry) { return entry.second < term_.now() - kGeneration; });
  }
  for (const auto& [id, server] : term_.table.servers()) {
    if (server.members.empty()) continue;
    const Instant heard = last_heard(server);
    Instant& before = heard_.try_emplace(id, heard).first->second;
    longest_ = std::max(longest_, heard - std::exchange(before, heard));
  }
}

bool StallHistory::is_unusually_silent(const ServerEntry& server) const {
  // Servers are heard a heartbeat apart even if they never stall.
  const Duration stall = std::max(longest_, longest_earlier_) - term_.settings.heartbeat;
  return term_.watch.since(last_heard(server)) > std::max(term_.settings.silence, 2 * stall);
}

Instant StallHistory::last_heard(const ServerEntry& server) const {
  Instant last = Instant::min();
  for (const NodeEntry* node : server.members) last = std::max(last, term_.watch.contact(node->id()).heard);
  return last;
}

}  // namespace pagepool::directory
