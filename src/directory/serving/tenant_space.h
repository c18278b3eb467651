#pragma once

#include <optional>
#include <span>

#include "directory/term/term.h"

namespace pagepool::directory {

/// Why `tenant` may not have `pages` more, if that is so.
[[nodiscard]] std::optional<std::string> why_over_quota(const Table& table, TenantId tenant, uint64_t pages);

/// `takers` are the servers that could take a new region.
[[nodiscard]] TenantSpace measure_space(const Term& term, const TenantRecord& tenant,
                                        std::span<const ServerEntry* const> takers);

}  // namespace pagepool::directory
