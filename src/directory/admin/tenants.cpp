// The commands that list, add, change and remove tenants.
#include <fmt/core.h>

#include "directory/admin/admin.h"
#include "protocol/names.h"

namespace pagepool::directory {
namespace {

constexpr size_t kMostTenants = 1024;

Json describe_tenant(const TenantRecord& tenant, uint64_t used_pages, size_t regions) {
  return {{"name", tenant.name},
          {"id", raw(tenant.key.tenant)},
          {"serial", tenant.key.serial},
          {"quota_pages", tenant.quota_pages == kNoQuota ? Json() : Json(tenant.quota_pages)},
          {"used_pages", used_pages},
          {"regions", regions}};
}

std::string describe_quota(const TenantRecord& tenant) {
  return tenant.quota_pages == kNoQuota ? "no quota" : fmt::format("a quota of {} pages", tenant.quota_pages);
}

void require_level_of_tenants(const Term& term) {
  if (term.format_level() < kLevel6)
    throw Rejection("refused", "tenants need format level 6: run 'pagepool upgrade' first");
}

}  // namespace

Json Admin::tenants(const Fields& fields) {
  fields.allow({"await_revoked"});
  std::map<TenantId, std::pair<uint64_t, size_t>> used{{kDefaultTenant, {}}};
  for (const auto& [id, tenant] : term_.table.tenants().records()) used.try_emplace(id);
  for (const auto& [id, record] : term_.table.regions()) {
    auto& [pages, regions] = used.at(record.ownership.owner);
    pages += placed_keys(record).size();
    ++regions;
  }
  Json reply{{"tenants", Json::array()}};
  for (const auto& [id, use] : used)
    reply["tenants"].push_back(describe_tenant(*term_.table.tenants().find(id), use.first, use.second));
  if (fields.flag_or("await_revoked", false)) reply["done"] = clients_.have_revoked_stopped();
  return reply;
}

Json Admin::add_tenant(const Fields& fields) {
  fields.allow({"name", "id", "serial", "quota_pages"});
  require_level_of_tenants(term_);
  const Tenants& tenants = term_.table.tenants();
  const TenantRecord record{{TenantId{fields.number("id")}, fields.number("serial")},
                            fields.text("name"),
                            fields.number("quota_pages")};
  if (!is_valid_name(record.name) || record.name.find(':') != std::string::npos)
    throw Rejection("invalid", fmt::format("a tenant's name {}, and no colon", kNameRule));
  if (const TenantRecord* namesake = tenants.named(record.name)) {
    if (namesake->key.tenant == record.key.tenant) return Json::object();
    throw Rejection("refused", fmt::format("there is a tenant named {} already", record.name));
  }
  if (tenants.find(record.key.tenant) != nullptr) throw Rejection("invalid", "another tenant has that id");
  if (tenants.records().size() >= kMostTenants)
    throw Rejection("refused", fmt::format("the pool has its limit of {} tenants", kMostTenants));
  const std::string prefix = record.name + std::string(Tenants::kSeparator);
  for (const auto& [id, region] : term_.table.regions()) {
    if (!region.region.name.starts_with(prefix)) continue;
    throw Rejection("refused",
                    fmt::format("the default tenant has a region named {}, which would pass for one "
                                "of this tenant's: choose another name",
                                region.region.name));
  }
  term_.record(record);
  term_.add_event("tenant_added",
                  fmt::format("tenant {} is added, with {}", record.name, describe_quota(record)));
  return Json::object();
}

Json Admin::change_tenant(const Fields& fields) {
  fields.allow({"id", "serial", "quota_pages"});
  require_level_of_tenants(term_);
  const TenantRecord* found = term_.table.tenants().find(TenantId{fields.number("id")});
  if (found == nullptr) throw Rejection("not_found", "the tenant has been removed");
  const TenantRecord before = *found;
  TenantRecord after = before;
  after.key.serial = fields.number_or("serial", before.key.serial);
  after.quota_pages = fields.number_or("quota_pages", before.quota_pages);
  if (after.key.tenant == kDefaultTenant && after.key != before.key)
    throw Rejection("invalid", "the default tenant has the host key, which 'pagepool keys' replaces");
  term_.record(after);
  if (after.quota_pages != before.quota_pages)
    term_.add_event("tenant_changed", fmt::format("tenant {} now has {}", after.name, describe_quota(after)));
  if (after.key != before.key) {
    term_.add_event("tenant_changed",
                    fmt::format("tenant {} has a new key, so its clients are fenced", after.name));
    clients_.on_key_revoked();
  }
  return Json::object();
}

Json Admin::remove_tenant(const Fields& fields) {
  fields.allow({"id"});
  const TenantId id{fields.number("id")};
  if (id == kDefaultTenant) throw Rejection("invalid", "the default tenant cannot be removed");
  const TenantRecord* tenant = term_.table.tenants().find(id);
  if (tenant == nullptr) return Json::object();
  if (term_.table.pages_of(id) > 0) {
    throw Rejection("refused",
                    fmt::format("tenant {0} still has regions. Drop them first, with the file that "
                                "'pagepool tenant file {0}' writes",
                                tenant->name));
  }
  term_.add_event("tenant_removed",
                  fmt::format("tenant {} is removed, so its clients are fenced", tenant->name));
  term_.record(ForgetTenant{id});
  clients_.on_key_revoked();
  return Json::object();
}

}  // namespace pagepool::directory
