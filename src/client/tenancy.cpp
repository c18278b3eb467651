// What a tenant shares, and what it has left.
#include "client/session.h"
#include "protocol/names.h"
#include "runtime/require.h"

namespace pagepool {
namespace {

RegionCall call_about_reader(RegionVerb verb, const Region& region, std::string_view tenant) {
  require(is_valid_name(tenant), "there is no tenant of that name");
  return {.verb = verb, .name = region.name, .key = page_key(region.id, 0), .reader = std::string(tenant)};
}

}  // namespace

void Client::share(const Region& region, std::string_view tenant) {
  impl_->call(call_about_reader(RegionVerb::kShare, region, tenant));
}

void Client::unshare(const Region& region, std::string_view tenant) {
  impl_->call(call_about_reader(RegionVerb::kUnshare, region, tenant));
}

SpaceInfo Client::describe_space() {
  TenantSpace space = impl_->measure_space();
  SpaceInfo info{.tenant = std::move(space.tenant),
                 .used_pages = space.used_pages,
                 .available_pages = space.available_pages};
  if (space.quota_pages != kNoQuota) info.quota_pages = space.quota_pages;
  for (auto& [region, readers] : space.shared) info.shares.push_back({std::move(region), std::move(readers)});
  return info;
}

}  // namespace pagepool
