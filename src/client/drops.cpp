// Dropping regions. Every drop names an id, so that none can hit a later region of the same name.
#include <fmt/core.h>

#include "client/session.h"
#include "protocol/names.h"
#include "runtime/require.h"

namespace pagepool {
namespace {

RegionCall drop_of(const Region& region) {
  require(MappingCache::is_valid(region), "a region to drop must be one that the pool has given");
  return {.verb = RegionVerb::kDrop, .name = region.name, .key = page_key(region.id, 0)};
}

}  // namespace

void Client::drop(const Region& region) {
  RegionCall call = drop_of(region);
  impl_->bind_name(region);
  impl_->call(std::move(call));
}

void Client::drop_region(std::string_view name) { drop(impl_->region_meant_by(name)); }

void Client::drop_unfinished_restore(const Region& region) {
  RegionCall call = drop_of(region);
  call.only_restoring = true;
  impl_->call(std::move(call));
}

Region Client::Impl::region_meant_by(std::string_view name) {
  driver_.check_may_wait();
  require(is_valid_name(name), fmt::format("a region's name {}", kNameRule));
  if (const Context::Impl::Lock held = driver_.lock(); last_opened_.contains(name))
    return last_opened_.find(name)->second.region;
  // In this order, a restore that finishes meanwhile is not missed.
  for (const RegionVerb verb : {RegionVerb::kListRestores, RegionVerb::kList}) {
    const std::vector<Region> regions = call({.verb = verb});
    if (const auto named = std::ranges::find(regions, name, &Region::name); named != regions.end())
      return *named;
  }
  throw Error(Status::no_region, fmt::format("there is no region named {}", name));
}

void Client::Impl::note_outcome(RegionVerb verb, const CallResult& result) {
  if (result.regions.size() != 1) return;
  const Region& region = result.regions.front();
  if (opens_a_region(verb)) {
    last_opened_[region.name] = {
        region, verb != RegionVerb::kRestore ? std::optional(result.checkpoint) : std::nullopt};
  }
  const auto opened = last_opened_.find(region.name);
  if (verb == RegionVerb::kDrop && opened != last_opened_.end() && opened->second.region.id == region.id)
    opened->second.checkpoint.reset();  // A save must ask, and so learn that it is gone.
}

// Before the drop is sent, since a program that loses the answer will drop the name again.
void Client::Impl::bind_name(const Region& region) {
  driver_.check_may_wait();
  const Context::Impl::Lock held = driver_.lock();
  last_opened_.try_emplace(region.name, Opened{region});
}

}  // namespace pagepool
