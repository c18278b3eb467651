#include "directory/serving/tenant_space.h"

#include <fmt/core.h>

#include "directory/planning/capacity.h"

namespace pagepool::directory {
namespace {

std::string pages_with_size(uint64_t pages) {
  return fmt::format("{} pages ({:.1f} MiB)", pages, static_cast<double>(pages) * kPageSize / (1U << 20U));
}

uint64_t largest_that_fits(const Term& term, std::span<const ServerEntry* const> takers, uint64_t most) {
  uint64_t fits = 0;
  while (fits < most) {
    const uint64_t pages = most - (most - fits) / 2;
    if (find_shortfall(term.table, takers, pages) ||
        (!term.settings.allow_one_zone && find_shortfall_of_zones(takers, term.table.pages() + pages))) {
      most = pages - 1;
    } else {
      fits = pages;
    }
  }
  return fits;
}

}  // namespace

std::optional<std::string> why_over_quota(const Table& table, TenantId tenant, uint64_t pages) {
  const TenantRecord* record = table.tenants().find(tenant);
  if (record == nullptr) return "the tenant has been removed";
  if (record->quota_pages == kNoQuota) return std::nullopt;
  const uint64_t used = table.pages_of(tenant);
  if (used + pages <= record->quota_pages) return std::nullopt;
  return fmt::format(
      "tenant {} would be over its quota of {}: it has {}, and this needs {} more. Drop a region, or ask the "
      "pool's operator for a larger quota",
      record->name, pages_with_size(record->quota_pages), pages_with_size(used), pages_with_size(pages));
}

TenantSpace measure_space(const Term& term, const TenantRecord& tenant,
                          std::span<const ServerEntry* const> takers) {
  const Tenants& tenants = term.table.tenants();
  const TenantId id = tenant.key.tenant;
  TenantSpace space{tenant.name, term.table.pages_of(id), tenant.quota_pages};
  const uint64_t allowed = space.quota_pages - std::min(space.quota_pages, space.used_pages);
  space.available_pages = largest_that_fits(term, takers, std::min(allowed, kMaxRegionPages));
  for (const auto& [region, record] : term.table.regions()) {
    if (!record.ready || record.ownership.owner != id) continue;
    std::vector<std::string> readers;
    for (const TenantId reader : record.ownership.readers) {
      if (const TenantRecord* found = tenants.find(reader)) readers.push_back(found->name);
    }
    if (!readers.empty())
      space.shared.push_back({tenants.as_seen_by(id, record.region).name, std::move(readers)});
  }
  return space;
}

}  // namespace pagepool::directory
