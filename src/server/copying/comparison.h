// A copy to a shard that has come back with its memory is two transfers. The first carries only versions, and
// the receiver says which of those it lacks. The second carries those pages, and all write records.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "protocol/peer_messages.h"
#include "server/store/page_store.h"

namespace pagepool {

/// The longest start of `range` whose versions `credit` pays for. Its `pages` is the credit that it needs.
[[nodiscard]] PageStore::Prefix prefix_to_compare(const PageStore& store, Range range, uint32_t credit);

[[nodiscard]] Versions pack_versions(const PageStore& store, Range range);
/// Empty if the lists are not of distinct pages in the message's range, in order.
[[nodiscard]] std::optional<std::vector<PageVersion>> unpack_versions(const Versions& message);
/// How many pages would take as long on a link.
[[nodiscard]] uint32_t pages_worth(const Versions& message);

/// The offsets in `range` of the `wanted` pages that `store` does not have at a version as new, or knows to
/// be damaged.
[[nodiscard]] std::vector<uint32_t> lacking_of(const PageStore& store, Range range,
                                               std::span<const PageVersion> wanted);

/// The pages that a receiver may lack. A transfer that has these sends no others.
class Differences {
 public:
  /// Ranges must come in order.
  void add(Range compared, std::span<const uint32_t> offsets);
  /// Reads the suspects in `compared`, of which add() must have had all, and the pages that were written from
  /// epoch `since` on. Adds those that are damaged. It stops after a turn's work, and returns how far it got.
  [[nodiscard]] PageKey add_damaged(const PageStore& store, Range compared, Epoch since);

  /// As PageStore::prefix(), but it may end sooner, which bounds the write records in one chunk.
  [[nodiscard]] PageStore::Prefix prefix(const PageStore& store, Range range, uint32_t pages) const;
  [[nodiscard]] std::optional<StoredPage> first_in(const PageStore& store, Range range) const;

 private:
  std::vector<PageKey> keys_;
};

}  // namespace pagepool
