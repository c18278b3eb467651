#include "directory/planning/region_maker.h"

#include <bit>

namespace pagepool::directory {
namespace {

constexpr uint64_t kExtentsPerShard = 16;
constexpr uint64_t kMostExtentPages = 1U << 18U;
constexpr int kRunsPerTurn = 512;
constexpr uint32_t kLaterSkipDivisor = 4096;

int64_t primary_surplus(const ShardEntry& shard) {
  return static_cast<int64_t>(2 * shard.usage.planned_primaries()) -
         static_cast<int64_t>(shard.usage.planned_copies());
}

/// The first region is cut finely enough to spread over every shard. Each later one gets the part of that
/// number of extents which is its due: by its share of the pool's pages, or as one of the pool's regions if
/// that is more, since a small region may be a busy one. So the table grows with the logarithm of the number
/// of regions, beyond one run for each region and each GiB.
uint64_t extent_pages_for(const Table& table, uint64_t pages, uint64_t shards) {
  const uint64_t to_share_out = std::min(table.pages() + pages, pages * (table.regions().size() + 1));
  const uint64_t share = to_share_out / (kExtentsPerShard * std::max<uint64_t>(shards, 1));
  return std::clamp<uint64_t>(std::bit_floor(share), 1, kMostExtentPages);
}

}  // namespace

uint32_t next_region_id(const Table& table, bool first_of_term) {
  const uint32_t next = table.totals().newest_region + 1;
  if (!first_of_term) return next;
  // Only the very first skip can be long, or a pool with many leaders would run out of ids.
  const uint32_t longest = (kMaxRegionId - next) / (next == 1 ? 2 : kLaterSkipDivisor);
  return next + static_cast<uint32_t>((table.position().term >> 1U) % (longest + 1));
}

RegionMaker::RegionMaker(Term& term, Chooser& chooser, RegionRecord record, RequestId caller)
    : term_(term), chooser_(chooser), record_(std::move(record)), caller_(caller) {
  uint64_t shards = 0;
  for (const ServerEntry* server : chooser_.takers()) shards += server->members.size();
  record_.extent_pages = extent_pages_for(term_.table, record_.region.pages, shards);
  record_.restoring = record_.checkpoint != 0;
  next_ = keys_of(record_.region).first;
  term_.record(record_);
}

RegionMaker::Progress RegionMaker::advance() {
  for (int runs = 0; next_ < keys_of(region()).end; ++runs) {
    if (runs == kRunsPerTurn) return Progress::kUnderWay;
    const uint64_t placed = place({next_, term_.table.extent_of(next_).end});
    if (placed == 0) {
      term_.drop_region(region().id, {});
      return Progress::kNoSpace;
    }
    next_ += placed;
  }
  term_.record(FinishRegion{region().id, caller_});
  return Progress::kMade;
}

uint64_t RegionMaker::place(Range range) {
  // The last free pages of a pool may lie in pieces smaller than an extent.
  for (uint64_t pages = range.size(); pages > 0; pages /= 2) {
    const ShardEntry* primary = chooser_.choose({.pages = pages});
    const ShardEntry* backup =
        primary != nullptr ? chooser_.choose({.pages = pages, .beside = primary}) : nullptr;
    if (backup == nullptr) continue;
    // A shard's accesses go to its backups when it fails, so each pair takes turns as far as evenness allows.
    const int64_t lead = leads_[{primary->id(), backup->id()}] - leads_[{backup->id(), primary->id()}];
    if (primary_surplus(*backup) < primary_surplus(*primary) + 2 * lead) std::swap(primary, backup);
    leads_[{primary->id(), backup->id()}] += static_cast<int64_t>(pages);
    const PageKey extent = term_.table.extent_of(range.first).first;
    term_.put_run({range.first, range.first + pages},
                  transition::create(extent, primary->id(), backup->id(), term_.table.next_epoch()));
    return pages;
  }
  return 0;
}

}  // namespace pagepool::directory
