#pragma once

#include <absl/container/flat_hash_map.h>

#include "protocol/directory_messages.h"

namespace pagepool {

/// What each tenant may do to each region. One that is not listed is the default tenant's alone.
class RegionOwners {
 public:
  enum class Right : uint8_t { kNone, kRead, kWrite };

  void follow(const View& view) {
    if (view.complete) regions_.clear();
    for (const auto& [region, ownership] : view.owners) regions_[region] = ownership;
    if (view.complete) return;
    for (const Run& run : view.runs) {
      if (!run.placement.exists() && page_of(run.range.first) == 0)
        regions_.erase(region_of(run.range.first));
    }
  }

  [[nodiscard]] Right right_of(TenantId tenant, uint32_t region) const {
    const auto found = regions_.empty() ? regions_.end() : regions_.find(region);
    if (found == regions_.end()) return tenant == kDefaultTenant ? Right::kWrite : Right::kNone;
    if (found->second.owner == tenant) return Right::kWrite;
    return found->second.lets_read(tenant) ? Right::kRead : Right::kNone;
  }

 private:
  absl::flat_hash_map<uint32_t, RegionRights> regions_;  ///< Never iterated.
};

}  // namespace pagepool
