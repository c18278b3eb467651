#pragma once

#include <map>

#include "directory/table/changes.h"

namespace pagepool {

/// The table's tenants, and how their regions are named.
///
/// The table stores tenant `plants`'s region `maize` as `plants::maize`, which is also what other tenants
/// call it. The default tenant's names are stored as they are, and others call its `maize` `default::maize`.
class Tenants {
 public:
  static constexpr std::string_view kSeparator = "::";

  void take(const TenantRecord& record);
  void take(const ForgetTenant& forget);
  /// Those that are stored.
  [[nodiscard]] const std::map<TenantId, TenantRecord>& records() const { return records_; }

  /// Null if there is none. The default tenant is always there.
  [[nodiscard]] const TenantRecord* find(TenantId id) const;
  [[nodiscard]] const TenantRecord* named(std::string_view name) const;
  [[nodiscard]] bool accepts(TenantKeyId key) const;

  /// Under which name the table has what `caller` calls `name`.
  [[nodiscard]] std::string stored_name(TenantId caller, std::string_view name) const;
  /// Whether `caller` means one of its own regions, and so may make or change it.
  [[nodiscard]] bool is_own_name(TenantId caller, std::string_view name) const;
  /// The region, under the name that `caller` has for it.
  [[nodiscard]] Region as_seen_by(TenantId caller, Region region) const;

 private:
  /// The tenant whose name and separator begin `stored`, or else the default one.
  [[nodiscard]] TenantId owner_of(std::string_view stored) const;
  /// A tenant that has been removed gets one that no region has.
  [[nodiscard]] std::string prefix_of(TenantId id) const;

  std::map<TenantId, TenantRecord> records_;
  std::map<std::string, TenantId, std::less<>> ids_;
  TenantRecord default_{.name = std::string(kDefaultTenantName)};
};

}  // namespace pagepool
