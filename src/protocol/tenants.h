// A tenant is a team with its own key, regions, names and quota. docs/internals/protocol/tenants.md.
#pragma once

#include <algorithm>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace pagepool {

/// Drawn at random, so a tenant that is added under an old name inherits nothing.
enum class TenantId : uint64_t {};

/// That of the pool's host key, and of all that was stored below format level 6.
inline constexpr TenantId kDefaultTenant{};
inline constexpr std::string_view kDefaultTenantName = "default";

inline constexpr uint64_t kNoQuota = UINT64_MAX;

/// Names one key of one tenant, and is no secret. All zeros names the pool's host key.
struct TenantKeyId {
  TenantId tenant{};
  uint64_t serial = 0;  ///< Drawn anew when the key is replaced.

  bool operator==(const TenantKeyId&) const = default;
};

/// Who may use a region.
struct RegionRights {
  TenantId owner{};
  std::vector<TenantId> readers;

  [[nodiscard]] bool lets_read(TenantId tenant) const {
    return tenant == owner || std::ranges::find(readers, tenant) != readers.end();
  }
  bool operator==(const RegionRights&) const = default;
};

struct OwnedRegion {
  uint32_t region = 0;
  RegionRights ownership;
};

struct SharedRegion {
  std::string name;
  std::vector<std::string> readers;
};

/// What `pagepool df` shows. Pages count once, although the pool holds two copies.
struct TenantSpace {
  std::string tenant;
  uint64_t used_pages = 0;
  uint64_t quota_pages = kNoQuota;
  uint64_t available_pages = 0;  ///< The largest region that both the quota and the pool have room for.
  std::vector<SharedRegion> shared;
};

}  // namespace pagepool
