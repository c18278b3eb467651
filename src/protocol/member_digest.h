// A shard or client that joins a new leader has nearly all of the members already. So it sends a digest of
// each part of the list, and the leader sends only the parts that differ.
#pragma once

#include <vector>

#include "base/mix.h"
#include "protocol/codec.h"
#include "protocol/placement.h"

namespace pagepool {

/// One for each bit of View::kept_member_parts.
inline constexpr size_t kMemberParts = 64;

/// A server's ids are mostly consecutive, so its eviction changes few parts.
[[nodiscard]] constexpr size_t part_of(ShardId shard) { return raw(shard) / 8 % kMemberParts; }

[[nodiscard]] constexpr bool is_kept(ShardId shard, uint64_t kept_parts) {
  return (kept_parts >> part_of(shard) & 1U) != 0;
}

/// Of each part, the exclusive or of its members' hashes. So members may come and go in any order.
class MemberDigest {
 public:
  /// Adds the member, or takes it out again. The hash is of its encoding, so that it misses no field.
  void flip(const Member& member) {
    uint64_t hash = 0;
    for (const char byte : codec::encode(member)) hash = mix_bits(hash + 1 + static_cast<uint8_t>(byte));
    parts_[part_of(member.id)] ^= hash;
  }

  [[nodiscard]] const std::vector<uint64_t>& parts() const { return parts_; }

 private:
  std::vector<uint64_t> parts_ = std::vector<uint64_t>(kMemberParts);
};

}  // namespace pagepool
