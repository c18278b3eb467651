#include "client_core/routing/mapping_cache.h"

namespace pagepool {

bool MappingCache::is_valid(const Region& region) {
  return region.id != 0 && region.id <= kMaxRegionId && region.pages <= kMaxRegionPages;
}

bool MappingCache::is_valid(Range range, const Location& location) {
  return !range.empty() && location.epoch != Epoch{} && location.condition <= Condition::kLost;
}

bool MappingCache::is_valid(const std::vector<LocatedRun>& runs) {
  return std::ranges::all_of(runs, [](const LocatedRun& run) { return is_valid(run.range, run.location); });
}

void MappingCache::open(const RegionReply& reply) {
  const Region& region = reply.regions.front();
  Opened& opened = regions_[region.id];
  if (region.pages >= opened.region.pages) opened.region = region;
  if (opened.opening == 0) opened.opening = ++openings_;
  if (!reply.layout.empty()) opened.known = reply.position;
  if (reply.sealed) seal(region.id);
  for (const LocatedRun& run : reply.layout) learn(run.range, run.location);
}

absl::btree_map<uint64_t, KnownLayout> MappingCache::opened_after(uint64_t opening) const {
  absl::btree_map<uint64_t, KnownLayout> layouts;
  for (const auto& [id, opened] : regions_) {
    if (opened.opening > opening) layouts[opened.opening] = {id, opened.known.index};
  }
  return layouts;
}

void MappingCache::on_caught_up(uint64_t opening, Position position) {
  for (auto& [id, opened] : regions_) {
    if (opened.opening <= opening) opened.known = position;
  }
}

void MappingCache::extend_to(PageKey last) {
  const auto opened = regions_.find(region_of(last));
  if (opened == regions_.end() || page_of(last) >= kMaxRegionPages) return;
  uint64_t& pages = opened->second.region.pages;
  pages = std::max(pages, page_of(last) + 1);
}

void MappingCache::seal(uint32_t region) {
  if (regions_.contains(region) && sealed_.insert(region).second) ++seals_;
}

void MappingCache::on_rumoured_size(uint32_t region, uint64_t pages) {
  if (const auto opened = regions_.find(region); opened != regions_.end())
    opened->second.rumoured_pages = pages;
}

std::optional<Location> MappingCache::rumour_of(PageKey key) const {
  const auto opened = regions_.find(region_of(key));
  if (opened == regions_.end() || page_of(key) >= opened->second.rumoured_pages) return std::nullopt;
  const Entry* rumour = rumours_.find(key);
  return rumour != nullptr ? rumour->value : Location{};
}

void MappingCache::forget(uint32_t region) {
  ++changes_;
  sealed_.erase(region);
  rumours_.erase({page_key(region, 0), page_key(region, kMaxRegionPages)});
  if (const auto held = regions_.extract(region))
    locations_.erase(forgotten_.emplace_back(keys_of(held.mapped().region)));
}

void MappingCache::forget(std::string_view name) {
  std::vector<uint32_t> named;
  for (const auto& [id, opened] : regions_) {
    if (opened.region.name == name) named.push_back(id);
  }
  for (const uint32_t id : named) forget(id);
}

bool MappingCache::learn(Range range, const Location& location) {
  const auto region = regions_.find(region_of(range.first));
  if (region == regions_.end()) return false;
  if (region->second.rumoured_pages > region->second.region.pages &&
      range.end > keys_of(region->second.region).end)
    rumours_.assign(range, location);
  range = range.clipped_to(keys_of(region->second.region));
  std::vector<Range> outdated = locations_.gaps(range);
  locations_.for_each(range, [&](Range part, const Location& known) {
    if (known.epoch < location.epoch) outdated.push_back(part);
  });
  for (const Range part : outdated) locations_.assign(part, location);
  changes_ += outdated.size();
  return !outdated.empty();
}

std::vector<RegionReply> MappingCache::open_regions() const {
  std::vector<RegionReply> replies;
  for (const auto& [id, opened] : regions_)
    replies.push_back({.regions = {opened.region}, .position = opened.known, .sealed = is_sealed(id)});
  return replies;
}

std::vector<LocatedRun> MappingCache::first_runs(Range range) const {
  std::vector<LocatedRun> runs;
  for (const Entry* run = locations_.first_from(range.first);
       run != nullptr && run->range.overlaps(range) && runs.size() < 2 * kItemsInSlice;
       run = locations_.first_from(run->range.end))
    runs.push_back({run->range.clipped_to(range), run->value});
  count_work(runs.size());
  return runs;
}

Status MappingCache::check(uint32_t region, uint64_t page) const {
  const auto found = regions_.find(region);
  if (found == regions_.end()) return Status::no_region;
  return page < found->second.region.pages ? Status::ok : Status::out_of_range;
}

}  // namespace pagepool
