// Shards are told of clients as ranges of ids. A job's ids are consecutive, so its start or end
// takes a few bytes.
#pragma once

#include <span>
#include <vector>

#include "base/range_map.h"
#include "protocol/tickets.h"

namespace pagepool {

/// For each range, how far it starts from the end of the one before, modulo 2^64, and then its size.
using PackedIds = std::vector<uint64_t>;

/// The key of each live client among `ids`.
struct KeyOfTickets {
  Range ids;
  TicketKey key;
};

/// The part of a View that stands beside its lists of clients.
struct ClientRanges {
  std::vector<KeyOfTickets> keys;  ///< For `enrolled`. In a complete View, for the parts that are kept too.
  PackedIds enrolled;              ///< Those with tickets.
  PackedIds retired;
  /// Retired clients that may come back under a new id. A later `retired` takes one off this list.
  PackedIds timed_out;
};

[[nodiscard]] constexpr Range ids_of(ClientId client) { return {raw(client), raw(client) + 1}; }

/// Joins it to the last one, if they are neighbours.
void append_ids(std::vector<Range>& all, Range ids);

[[nodiscard]] PackedIds pack_ids(std::span<const Range> all);
[[nodiscard]] std::vector<Range> unpack_ids(const PackedIds& packed);

}  // namespace pagepool
