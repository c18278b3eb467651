#include "directory/serving/layout_feed.h"

namespace pagepool::directory {
namespace {

constexpr int kHeartbeatsInRound = 5;
/// A round is longer if it would otherwise bring over 2,000 answers a second.
constexpr Duration kRoundForEachAsker = 500us;
// The pace within a round. Runs then take about a tenth of a link of 1 Gbit/s.
constexpr Duration kTimeForAnswer = 30us;
constexpr Duration kTimeForEntry = 2us;
constexpr Duration kLongestBurst = 5ms;

}  // namespace

bool LayoutFeed::on_ask(LinkId link, AwaitNews ask) {
  if (ask.layouts.empty() || askers_.contains(link) ||
      std::ranges::adjacent_find(ask.layouts, std::greater_equal{}, &KnownLayout::region) != ask.layouts.end())
    return false;
  const uint64_t index = std::ranges::min(ask.layouts, {}, &KnownLayout::index).index;
  askers_[link] = {std::move(ask.layouts), index};
  if (index < emptied_at_) line_.push_back(link);
  return true;
}

void LayoutFeed::look_for_emptied_servers() {
  const uint64_t index = term_.table.totals().index;
  if (std::exchange(looked_at_, index) == index) return;
  for (const auto& [id, server] : term_.table.servers()) {
    if (!server.is_emptying() || server.usage.copies > 0) continue;
    for (const ShardEntry* shard : server.members) emptied_at_ = std::max(emptied_at_, shard->changed_at);
  }
}

void LayoutFeed::begin_round() {
  std::erase_if(askers_, [&](const auto& entry) { return term_.outbox.peer(entry.first) == nullptr; });
  for (const auto& [link, asker] : askers_) {
    if (asker.index < term_.table.totals().index) line_.push_back(link);
  }
}

Instant LayoutFeed::run() {
  const Instant now = term_.now();
  look_for_emptied_servers();
  const Duration round =
      std::max(kHeartbeatsInRound * term_.settings.heartbeat, std::ssize(askers_) * kRoundForEachAsker);
  if (line_.empty() && round_.fires(now, round, emptied_at_)) begin_round();
  if (line_.empty()) return kNever;
  term_.views.flush();  // Clients must know of the shards that a run names, and shards of the run.
  paid_to_ = std::max(paid_to_, now - kLongestBurst);
  for (; !line_.empty() && paid_to_ <= now; line_.pop_front()) {
    const auto asker = askers_.extract(line_.front());
    if (term_.outbox.peer(asker.key()) == nullptr) continue;
    const LayoutNews news = news_for(asker.mapped());
    term_.outbox.send(asker.key(), news);
    paid_to_ += kTimeForAnswer + (std::ssize(asker.mapped().layouts) + std::ssize(news.runs)) * kTimeForEntry;
  }
  return line_.empty() ? kNever : paid_to_;
}

LayoutNews LayoutFeed::news_for(const Asker& asker) const {
  const Table& table = term_.table;
  LayoutNews news{.position = table.position()};
  const auto add = [&](Range range, const Placement& run) { news.runs.push_back({range, location_of(run)}); };
  for (const auto [region, index] : asker.layouts) {
    const auto found = table.regions().find(region);
    if (found == table.regions().end()) {
      news.dropped.push_back(region);
    } else if (table.changed_extents().goes_back_to(index)) {
      table.changed_extents().for_each_since(
          region, index, [&](PageKey extent) { table.runs().for_each(table.extent_of(extent), add); });
    } else {
      table.runs().for_each(keys_of(found->second.region), add);
    }
  }
  return news;
}

}  // namespace pagepool::directory
