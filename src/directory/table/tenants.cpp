#include "directory/table/tenants.h"

namespace pagepool {

void Tenants::take(const TenantRecord& record) {
  records_[record.key.tenant] = record;
  ids_[record.name] = record.key.tenant;
}

void Tenants::take(const ForgetTenant& forget) {
  if (const auto gone = records_.extract(forget.id)) ids_.erase(gone.mapped().name);
}

const TenantRecord* Tenants::find(TenantId id) const {
  const auto found = records_.find(id);
  if (found != records_.end()) return &found->second;
  return id == kDefaultTenant ? &default_ : nullptr;
}

const TenantRecord* Tenants::named(std::string_view name) const {
  if (name == kDefaultTenantName) return find(kDefaultTenant);
  const auto found = ids_.find(name);
  return found != ids_.end() ? find(found->second) : nullptr;
}

bool Tenants::accepts(TenantKeyId key) const {
  const TenantRecord* record = find(key.tenant);
  return record != nullptr && record->key == key;
}

TenantId Tenants::owner_of(std::string_view stored) const {
  const size_t end = stored.find(kSeparator);
  const TenantRecord* owner = end != std::string_view::npos ? named(stored.substr(0, end)) : nullptr;
  return owner != nullptr ? owner->key.tenant : kDefaultTenant;
}

std::string Tenants::prefix_of(TenantId id) const {
  const TenantRecord* record = find(id);
  return (record != nullptr ? record->name : "\t") + std::string(kSeparator);
}

std::string Tenants::stored_name(TenantId caller, std::string_view name) const {
  if (caller == kDefaultTenant) return std::string(name);
  if (name.find(kSeparator) == std::string_view::npos) return prefix_of(caller).append(name);
  const std::string of_default = prefix_of(kDefaultTenant);
  return std::string(name.substr(name.starts_with(of_default) ? of_default.size() : 0));
}

bool Tenants::is_own_name(TenantId caller, std::string_view name) const {
  if (caller == kDefaultTenant) return owner_of(name) == kDefaultTenant;
  return find(caller) != nullptr && name.find(kSeparator) == std::string_view::npos;
}

Region Tenants::as_seen_by(TenantId caller, Region region) const {
  if (caller == kDefaultTenant) return region;
  const TenantId owner = owner_of(region.name);
  if (owner == caller) region.name.erase(0, prefix_of(caller).size());
  if (owner == kDefaultTenant) region.name.insert(0, prefix_of(owner));
  return region;
}

}  // namespace pagepool
