#include "directory/planning/laggards.h"

namespace pagepool::directory {
namespace {

/// Of what the average partner has left. The drained server has a part in every access to its pages, so it
/// keeps its link clear unless a partner is this far behind. See journal/ending-together.md.
constexpr double kLag = 2;
/// Of the speed that the average partner had at the peak, which the drained server is sure to match.
constexpr double kCrawl = 0.75;

/// Whether other servers would get round it.
bool is_of_one_server(Bottleneck limit) {
  return limit == Bottleneck::kLink || limit == Bottleneck::kAccesses || limit == Bottleneck::kMemory ||
         limit == Bottleneck::kReceiver;
}

}  // namespace

Remainders::Remainders(const Table& table, const ServerEntry& drained, size_t partners)
    : left_(drained.whole_pairs) {
  for (const ShardEntry* shard : drained.members) {
    shard->moves.for_each(kEverything, [&](Range range, const Move& move) {
      const bool is_own = move.swaps ? move.to == shard->id() : move.sender == shard->id();
      if (!is_own) return;
      const ShardId mate = move.swaps ? move.from : table.runs().find(range.first)->value.backup;
      left_.at(table.shard(mate).record.server) -= range.size();
      own_ += range.size();
    });
  }
  for (const auto& [partner, pages] : left_)
    mean_ += static_cast<double>(pages) / static_cast<double>(partners);
}

uint64_t Remainders::of(const ServerEntry& partner) const {
  const auto found = left_.find(partner.record.id);
  return found != left_.end() ? found->second : 0;
}

bool Remainders::lags(const ServerEntry& partner, uint64_t pages) const {
  return static_cast<double>(of(partner)) > kLag * mean_ && of(partner) > own_ + pages;
}

bool is_held_back(const Term& term, const ShardEntry& sender) {
  return is_of_one_server(term.watch.contact(sender.id()).sending);
}

bool Crawl::observe(const Term& term, const ServerEntry& drained, const DrainForecast& forecast,
                    uint64_t sent, size_t partners) {
  since_ = std::min(since_, term.now());
  if (term.now() < since_ + term.settings.grace()) return false;
  const double speed = static_cast<double>(sent - std::exchange(sent_, sent)) /
                       seconds(term.now() - std::exchange(since_, term.now()));
  const auto limit = forecast.limit();
  const bool crawls = drained.usage.copies <= 2 * drained.usage.leaving && limit &&
                      is_of_one_server(limit->bottleneck) && limit->server != drained.record.id &&
                      speed * static_cast<double>(partners) < kCrawl * peak_;
  peak_ = crawls ? 0 : std::max(peak_, speed);
  return crawls;
}

}  // namespace pagepool::directory
