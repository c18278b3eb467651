#include "directory/balancing/region_shares.h"

#include <array>
#include <cmath>

namespace pagepool::directory {
namespace {

/// From 0 to 1, and the same each time.
double lot_of(ServerId server, uint32_t region, bool primary) {
  const std::array words{uint64_t{raw(server)} * region, uint64_t{region}, uint64_t{primary ? 1U : 0U}};
  constexpr int kBits = 32;
  return std::ldexp(crc32c(std::as_bytes(std::span(words))), -kBits);
}

ShardId planned_holder(const Placement& run, bool primary) {
  if (primary) return run.target != kNoShard ? run.target : run.primary;
  if (run.swaps()) return run.primary;
  return run.incoming != kNoShard ? run.incoming : run.backup;
}

}  // namespace

RegionShares::RegionShares(const Table& table, const ServerEntry& server, double copies)
    : table_(table),
      server_(server),
      share_(copies / 2 / static_cast<double>(std::max<uint64_t>(table.pages(), 1))) {}

bool RegionShares::is_due(Range range, bool primary) {
  const uint32_t region = region_of(range.first);
  const auto [lacking, is_new] = lacking_.try_emplace({region, primary});
  if (is_new) {
    const Range keys = placed_keys(table_.regions().at(region));
    lacking->second =
        share_ * static_cast<double>(keys.size()) - static_cast<double>(planned_pages(keys, primary));
  }
  // A share is rounded to whole runs by lot, or a server would get none of the regions that have few.
  return lot_of(server_.record.id, region, primary) * static_cast<double>(range.size()) < lacking->second;
}

uint64_t RegionShares::planned_pages(Range keys, bool primary) const {
  uint64_t pages = 0;
  for (const ShardEntry* shard : server_.members) {
    shard->runs.for_each(keys, [&](Range span, std::monostate /*in*/) {
      table_.runs().for_each(span, [&](Range range, const Placement& run) {
        if (planned_holder(run, primary) == shard->id()) pages += range.size();
      });
    });
  }
  return pages;
}

}  // namespace pagepool::directory
