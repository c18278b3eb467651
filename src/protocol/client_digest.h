// A shard that joins a new leader has nearly all of its list of clients already. So the list is cut into
// parts, the shard sends a digest of each, and the leader sends only the parts that differ.
#pragma once

#include <vector>

#include "base/mix.h"
#include "protocol/client_ranges.h"

namespace pagepool {

/// One for each bit of View::kept_client_parts.
inline constexpr size_t kClientParts = 64;

/// So many ids in a row are in one part. A job's ids are consecutive, so its start or end changes few parts.
inline constexpr uint64_t kIdsInARow = 512;

[[nodiscard]] constexpr size_t part_of(ClientId client) { return raw(client) / kIdsInARow % kClientParts; }

/// Of each part, the exclusive or of its entries' hashes. So entries may come and go in any order.
class ClientDigest {
 public:
  // Each of these adds entries, or takes them out again.

  /// An id's hash is that of its two ends, so within a range all but the outer two cancel.
  void flip_live(Range ids) {
    while (!ids.empty()) {
      const uint64_t end = ids.first + std::min(ids.size(), kIdsInARow - ids.first % kIdsInARow);
      parts_[part_of(ClientId{ids.first})] ^= mix_bits(ids.first) ^ mix_bits(end);
      ids.first = end;
    }
  }
  /// For a live client with no ticket. This entry takes the place of its other one, which level 5 lacks.
  void flip_nonce(ClientId client, uint64_t nonce) {
    flip_live(ids_of(client));
    parts_[part_of(client)] ^= mix_bits(mix_bits(raw(client)) ^ nonce);
  }
  void flip_timed_out(Range ids) {
    for (uint64_t id = ids.first; id < ids.end; ++id) parts_[part_of(ClientId{id})] ^= mix_bits(~id);
  }

  [[nodiscard]] const std::vector<uint64_t>& parts() const { return parts_; }

 private:
  std::vector<uint64_t> parts_ = std::vector<uint64_t>(kClientParts);
};

}  // namespace pagepool
