// A run is exposed if the loss of one zone would lose it. A partial backup in the survivor's zone exposes
// its run at once, since a former replica counts only together with every partial backup.
#pragma once

#include "directory/planning/capacity.h"
#include "directory/term/term.h"

namespace pagepool::directory {

/// Whether the copies that stand in for the evicted shards of `server` must stay out of its partners' zones,
/// even if writes then wait. Only an operator's word ends that.
[[nodiscard]] bool binds_zones(const Term& term, const ServerEntry& server);
/// Whether a new copy of the run with `lineage` must stay out of `zone`, which has its other copy.
[[nodiscard]] bool must_avoid_zone(const Term& term, const Lineage& lineage, std::string_view zone);
/// Whether an operator has let some repair use one zone, and so the moves that make room for it.
[[nodiscard]] bool may_crowd_for_repairs(const Term& term);
/// Whether a new page needs two zones. A zone that is away counts until an operator has given it up.
[[nodiscard]] bool must_part_new_pages(const Term& term);
/// If it does, and `takers` are all in one: what is awaited, and what to do.
[[nodiscard]] std::optional<std::string> find_missing_zone(const Term& term,
                                                           std::span<const ServerEntry* const> takers);

/// Why `takers` have no room for `pages` more, if they have none.
[[nodiscard]] std::optional<Shortfall> find_shortfall_for_new_pages(
    const Term& term, std::span<const ServerEntry* const> takers, uint64_t pages);
/// The most pages for which they have. Empty if overcommitted servers lift the limit.
[[nodiscard]] std::optional<uint64_t> room_for_new_pages(const Term& term,
                                                         std::span<const ServerEntry* const> takers);

/// The pages that the loss of one zone could take both copies of, temporary ones included.
[[nodiscard]] uint64_t pages_in_one_zone(const Table& table);
/// Those of them that no operator has allowed. A pool with a single zone has none.
[[nodiscard]] uint64_t pages_in_one_zone_unasked(const Term& term);

}  // namespace pagepool::directory
