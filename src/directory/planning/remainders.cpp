#include "directory/planning/remainders.h"

namespace pagepool::directory {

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

bool Remainders::lags(const ServerEntry& partner, double times, uint64_t pages) const {
  return static_cast<double>(of(partner)) > times * mean_ && of(partner) > own_ + pages;
}

}  // namespace pagepool::directory
