#include "directory/planning/rate_shares.h"

#include <algorithm>
#include <utility>

namespace pagepool::directory {
namespace {

/// A sender is judged over several reports, and several chunks.
constexpr Duration kShortestLook = 250ms;
constexpr double kFewestPages = 32;
/// The weight that a sender regains at each look. One that stays held back wastes twice as much of a share.
constexpr double kRecovery = 0.015;
constexpr Duration kMemory = 10s;

}  // namespace

double RateShares::weight_of(ShardId sender) const {
  const auto found = senders_.find(sender);
  return found != senders_.end() ? found->second.weight : 1;
}

uint64_t RateShares::share_of(ShardId sender, const absl::btree_set<ShardId>& senders, uint64_t rate) const {
  const double own = weight_of(sender);
  double shares = 0;
  for (const ShardId each : senders) shares += weight_of(each) / own;
  return static_cast<uint64_t>(std::max(static_cast<double>(rate) / std::max(shares, 1.0), 1.0));
}

void RateShares::on_granted(const absl::btree_map<ShardId, Grant>& grants, Instant now) {
  const Duration passed = now - std::exchange(counted_to_, now);
  absl::erase_if(senders_, [&](const auto& entry) { return now > entry.second.last_granted + kMemory; });
  for (auto& [id, sender] : senders_) {
    if (sender.rate > 0) sender.active += passed;
    sender.pages_granted += static_cast<double>(std::exchange(sender.rate, 0)) * seconds(passed);
  }
  for (const auto& [id, grant] : grants) {
    Sender& sender = senders_.try_emplace(id, Sender{.sent_before = grant.pages_sent}).first->second;
    if (sender.active >= kShortestLook && sender.pages_granted >= kFewestPages) {
      const uint64_t sent = grant.pages_sent - std::min(sender.sent_before, grant.pages_sent);
      // A full link leaves copies their floor. One that has sent none has stalled, or has only unwritten
      // pages.
      const double used = sent == 0 ? 1 : static_cast<double>(sent) / sender.pages_granted;
      sender = {.weight = std::min(sender.weight * (1 + used) / 2 + kRecovery, 1.0),
                .sent_before = grant.pages_sent};
    }
    sender.rate = grant.rate;
    sender.last_granted = now;
  }
}

}  // namespace pagepool::directory
