// The room that a drain needs. The command that orders it and each of its steps ask the same questions.
#pragma once

#include "directory/planning/capacity.h"
#include "directory/term/term.h"

namespace pagepool::directory {

/// A copy that is moving may be held at both ends, and counts once.
[[nodiscard]] uint64_t written_pages(const Term& term);

/// Why the pool cannot spare `leaving` and the servers that are being emptied already, if it cannot.
[[nodiscard]] std::optional<Shortfall> shortfall_without(const Term& term,
                                                         std::span<const ServerEntry* const> leaving,
                                                         bool allow_same_zone);

/// Why `replacement` has no room for the copies that have yet to set out from `server`, if it has none.
[[nodiscard]] std::optional<Shortfall> shortfall_of_replacement(const Term& term, const ServerEntry& server,
                                                                const ServerEntry& replacement);

[[nodiscard]] inline bool forbids(const std::optional<Shortfall>& shortfall, bool use_reserve) {
  return shortfall && !(shortfall->only_of_reserve && use_reserve);
}

}  // namespace pagepool::directory
