#include "directory/term/snapshot_book.h"

#include <fmt/core.h>

namespace pagepool::directory {
namespace {

/// Each costs the region's writes a copy, and makes its moves' chunks larger.
constexpr size_t kMostSnapshotsOfRegion = 4;
constexpr size_t kMostCausesKept = 256;
/// Each piece of news takes a View for every shard.
constexpr Duration kBetweenReleases = 500ms;

std::string_view what_spoiled(Spoil spoil) {
  if (spoil == Spoil::kLateCut) return "did not hear of the cut in time, and let its writes go on";
  if (spoil == Spoil::kNoRoom) return "had no room for the pages that were written before they were saved";
  return spoil == Spoil::kDamage ? "found one of its pages damaged"
                                 : "took pages from one that had given it up";
}

std::vector<Range> ranges_in(const RangeSet& keys) {
  std::vector<Range> ranges;
  keys.for_each(kEverything, [&](Range range, const auto& /*in*/) { ranges.push_back(range); });
  return ranges;
}

}  // namespace

const SnapshotBook::Entry* SnapshotBook::find(uint64_t id) const {
  const auto found = all_.find(id);
  return found != all_.end() ? &found->second : nullptr;
}

std::string SnapshotBook::why_ended(uint64_t id) const {
  const auto cause = causes_.find(id);
  if (cause != causes_.end()) return fmt::format("snapshot {} has ended, because {}", id, cause->second);
  return fmt::format("there is no snapshot {}, or it has ended because another directory now leads", id);
}

void SnapshotBook::close(uint64_t id, std::vector<Region> regions) {
  for (const Region& region : regions) make_way_for(region);
  Entry& entry = all_[id];
  for (const Region& region : regions) entry.unsaved.assign(keys_of(region), {});
  entry.regions = std::move(regions);
  entry.order = {id, true, ranges_in(entry.unsaved)};
  entry.taken = entry.used = watch_.now();
  announce();
}

// The idlest is most likely that of a saver which has died.
void SnapshotBook::make_way_for(const Region& region) {
  std::vector<std::pair<Instant, uint64_t>> others;
  for (const auto& [id, entry] : all_) {
    if (std::ranges::count(entry.regions, region.id, &Region::id) > 0) others.emplace_back(entry.used, id);
  }
  if (others.size() < kMostSnapshotsOfRegion) return;
  end(std::ranges::min(others).second,
      fmt::format("region {} can have only {} at a time", region.name, kMostSnapshotsOfRegion));
}

void SnapshotBook::open(uint64_t id) {
  all_.at(id).order.is_closed = false;
  announce();
}

void SnapshotBook::use(const SnapshotCall& call) {
  Entry& entry = all_.at(call.id);
  entry.used = watch_.now();
  if (call.parts == 0) return;
  if (std::exchange(entry.parts, call.parts) != call.parts) entry.parts_with_sums.clear();
  entry.parts_with_sums.insert(call.part);
  entry.unsaved.erase(call.saved);
}

void SnapshotBook::end(uint64_t id, std::string cause) {
  if (all_.erase(id) == 0) return;
  if (causes_.size() == kMostCausesKept) causes_.erase(causes_.begin());
  causes_[id] = std::move(cause);
  announce();
}

bool SnapshotBook::has_primaries_in(const ShardEntry& shard, const Entry& entry) const {
  bool has_any = false;
  for (const Range keys : entry.order.kept) {
    shard.runs.for_each(keys, [&](Range named, const auto& /*in*/) {
      table_.runs().for_each(named, [&](Range /*part*/, const Placement& run) {
        has_any = has_any || run.primary == shard.id();
      });
    });
  }
  return has_any;
}

void SnapshotBook::on_eviction(const ShardEntry& shard) {
  for (auto next = all_.begin(); next != all_.end();) {
    auto& [id, entry] = *next++;
    entry.pre_images.erase(shard.id());
    if (has_primaries_in(shard, entry)) end(id, fmt::format("server {} was evicted", shard.server->name()));
  }
}

void SnapshotBook::on_report(const ShardEntry& shard, const Report& report) {
  for (const SnapshotState& state : report.snapshots) {
    const auto known = all_.find(state.id);
    if (known == all_.end()) continue;
    if (state.spoil != Spoil::kNone) {
      end(state.id, fmt::format("server {} {}", shard.server->name(), what_spoiled(state.spoil)));
    } else if (state.is_open) {
      known->second.pre_images[shard.id()] = state.pre_images;
    }
  }
}

void SnapshotBook::run() {
  if (all_.empty() || watch_.now() < next_run_) return;
  next_run_ = watch_.now() + kBetweenReleases;
  bool releases = false;
  for (auto next = all_.begin(); next != all_.end();) {
    auto& [id, entry] = *next++;
    const auto dropped = std::ranges::find_if(
        entry.regions, [&](const Region& region) { return table_.ready_region(region.id) == nullptr; });
    if (dropped != entry.regions.end()) {
      end(id, fmt::format("region {} was dropped", dropped->name));
    } else if (watch_.now() - entry.used > kLongestIdleSnapshot) {
      end(id, fmt::format("nobody was saving it for {} s", kLongestIdleSnapshot / 1s));
    } else if (entry.parts_with_sums.size() == entry.parts) {
      const std::vector<Range> kept = ranges_in(entry.unsaved);
      if (std::exchange(entry.order.kept, kept) != kept) releases = true;
    }
  }
  if (releases) announce();
}

void SnapshotBook::announce() {
  std::vector<SnapshotOrder> orders;
  orders.reserve(all_.size());
  for (const auto& [id, entry] : all_) orders.push_back(entry.order);
  views_.set_snapshots(std::move(orders));
}

}  // namespace pagepool::directory
