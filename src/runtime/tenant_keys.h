// A tenant's key is derived from the server key. So servers and directories can check any tenant's with no
// list, and neither a program nor an agent can work out another's.
#pragma once

#include "runtime/credentials.h"

namespace pagepool {

/// Tenants' files hold the result, so this is part of the format.
[[nodiscard]] Key derive_tenant_key(const Key& server_key, TenantKeyId id);

/// What goes in a tenant's file. `pool` must have the server key. While that is rotated, the tenant has two
/// keys as well.
[[nodiscard]] Credentials tenant_credentials(const Credentials& pool, std::string name, TenantKeyId id);

}  // namespace pagepool
