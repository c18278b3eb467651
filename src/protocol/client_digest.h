// A shard that joins a new leader has nearly all of its list of clients already. So the list is cut into
// parts, the shard sends a digest of each, and the leader sends only the parts that differ.
#pragma once

#include <vector>

#include "base/mix.h"
#include "protocol/ids.h"

namespace pagepool {

/// One for each bit of View::kept_client_parts.
inline constexpr size_t kClientParts = 64;

/// A job's ids are consecutive, so its start or end changes few parts.
[[nodiscard]] constexpr size_t part_of(ClientId client) { return raw(client) / 512 % kClientParts; }

/// Of each part, the exclusive or of its entries' hashes. So entries may come and go in any order.
class ClientDigest {
 public:
  /// Each of these adds the entry, or takes it out again.
  void flip_live(ClientId client, uint64_t nonce) {
    parts_[part_of(client)] ^= mix_bits(mix_bits(raw(client)) ^ nonce);
  }
  void flip_timed_out(ClientId client) { parts_[part_of(client)] ^= mix_bits(~raw(client)); }

  [[nodiscard]] const std::vector<uint64_t>& parts() const { return parts_; }

 private:
  std::vector<uint64_t> parts_ = std::vector<uint64_t>(kClientParts);
};

}  // namespace pagepool
