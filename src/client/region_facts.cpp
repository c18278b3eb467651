// Who made the regions, and when they expire.
#include "client/session.h"
#include "runtime/require.h"

namespace pagepool {
namespace {

std::optional<std::chrono::system_clock::time_point> time_of(uint64_t unix_s) {
  if (unix_s == 0) return std::nullopt;
  return std::chrono::system_clock::from_time_t(static_cast<time_t>(unix_s));
}

RegionInfo info_of(Region region, RegionFacts facts) {
  RegionInfo info{std::move(region),
                  facts.sealed,
                  facts.restoring,
                  std::move(facts.maker),
                  time_of(facts.made_unix_s),
                  time_of(facts.used_unix_s)};
  if (facts.expires_in_s != 0) info.expires_in = std::chrono::seconds(facts.expires_in_s);
  return info;
}

}  // namespace

std::vector<RegionInfo> Client::describe_regions() {
  std::vector<RegionInfo> all;
  CallResult result = impl_->describe_regions();
  for (size_t at = 0; at < result.regions.size(); ++at)
    all.push_back(info_of(std::move(result.regions[at]), std::move(result.facts[at])));
  std::ranges::sort(all, {}, [](const RegionInfo& info) { return std::string_view(info.region.name); });
  return all;
}

void Client::set_expiry(const Region& region, std::chrono::seconds from_now) {
  require(from_now.count() >= 0, "an expiry cannot be negative");
  impl_->call({.verb = RegionVerb::kSetExpiry,
               .name = region.name,
               .key = page_key(region.id, 0),
               .expiry_s = static_cast<uint64_t>(from_now.count())});
}

}  // namespace pagepool
