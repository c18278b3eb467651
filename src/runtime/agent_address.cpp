#include "runtime/agent_address.h"

#include <fmt/core.h>

#include <cstdlib>

#include "protocol/names.h"
#include "runtime/require.h"

namespace pagepool {

Address agent_address(const Config& config) {
  const char* name = std::getenv("PAGEPOOL_AGENT");  // NOLINT(concurrency-mt-unsafe): we never set it.
  if (name == nullptr || *name == '\0') name = "default";
  require(is_valid_name(name) && std::string_view(name).size() <= 64,
          "PAGEPOOL_AGENT must be a name of up to 64 characters");
  const TenantId tenant = config.credentials.tenant_key.tenant;
  return {fmt::format("@pagepool/{:08x}{}/{}", raw(config.credentials.pool),
                      tenant == kDefaultTenant ? "" : fmt::format("-{:x}", raw(tenant)), name)};
}

}  // namespace pagepool
