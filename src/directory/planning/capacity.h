#pragma once

#include <span>

#include "directory/table/table.h"

namespace pagepool::directory {

struct Shortfall {
  uint64_t missing_bytes = 0;
  std::string explanation;
  /// Both copies of everything fit. What is short is the reserve: the room to repair one more loss.
  bool only_of_reserve = false;
};

/// `purpose` ends the sentence that says how much more would be needed.
[[nodiscard]] Shortfall shortfall_of(uint64_t copies, std::string_view purpose);

/// Those that are members and not draining, but for `except`, which may be null.
[[nodiscard]] std::vector<const ServerEntry*> servers_that_take_copies(const Table& table,
                                                                       const ServerEntry* except);

/// Why `servers` cannot hold two copies of the table's pages and of `new_pages` more, if they cannot. Three
/// or more servers must be able to without the largest of them.
[[nodiscard]] std::optional<Shortfall> find_shortfall(const Table& table,
                                                      std::span<const ServerEntry* const> servers,
                                                      uint64_t new_pages);
/// The same for pages that take memory, for which no server counts as overcommitted.
[[nodiscard]] std::optional<Shortfall> find_shortfall_of_memory(std::span<const ServerEntry* const> servers,
                                                                uint64_t written_pages);

/// Why `servers` cannot keep the copies of `pages` in two zones, if they span several and cannot. They must
/// be able to without any one, unless that leaves a single zone. For pages that `are_written`, none is
/// overcommitted.
[[nodiscard]] std::optional<Shortfall> find_shortfall_of_zones(std::span<const ServerEntry* const> servers,
                                                               uint64_t pages, bool are_written = false);

using ServersByZone = std::map<std::string, std::vector<const ServerEntry*>>;
/// The zones that are too small for a copy of each page, beside one that could hold both. Empty in any other
/// pool.
[[nodiscard]] ServersByZone small_zones(std::span<const ServerEntry* const> servers, uint64_t pages);
/// The copies that a zone can yet take, and still stand in for any one of its servers.
[[nodiscard]] uint64_t room_before_reserve(std::span<const ServerEntry* const> zone);

/// Whether `new_pages` more would fit if servers that are out of reach, sick or evicted were back, and
/// all repairs and moves had ended. `in_touch` servers could take copies now.
[[nodiscard]] bool fits_once_servers_return(const Table& table, size_t in_touch, uint64_t new_pages);

/// Whether some page has no whole copy on any other member.
[[nodiscard]] bool holds_only_copy(const Table& table, const ServerEntry& server);

}  // namespace pagepool::directory
