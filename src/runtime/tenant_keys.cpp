#include "runtime/tenant_keys.h"

#include <fmt/core.h>

#include "base/sha256.h"

namespace pagepool {

Key derive_tenant_key(const Key& server_key, TenantKeyId id) {
  // Nothing else that the server key signs begins like this.
  const std::string text = fmt::format("tenant {:016x} {:016x}", raw(id.tenant), id.serial);
  return hmac_sha256(server_key, std::as_bytes(std::span(text)));
}

Credentials tenant_credentials(const Credentials& pool, std::string name, TenantKeyId id) {
  Credentials tenant{.pool = pool.pool, .tenant_key = id, .tenant_name = std::move(name)};
  tenant.keys.at(raw(Role::kClient)) = derive_tenant_key(pool.key(Role::kServer).value(), id);
  if (const auto& spare = pool.spare_key(Role::kServer)) {
    tenant.spare_keys.at(raw(Role::kClient)) = derive_tenant_key(*spare, id);
    tenant.spares_are_previous = pool.spares_are_previous;
  }
  return tenant;
}

}  // namespace pagepool
