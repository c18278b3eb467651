#pragma once

#include <array>
#include <span>

#include "directory/table/table.h"
#include "protocol/member_digest.h"

namespace pagepool::directory {

/// A shard as shards and clients are told of it.
[[nodiscard]] Member member_of(const ShardRecord& record);

/// The table's shards at one moment, cut up as in member_digest.h.
class MemberParts {
 public:
  enum class Evicted : bool { kLeftOut, kListed };

  MemberParts(const Table& table, Evicted evicted);

  /// Adds to `members` the parts that differ from those of whoever has the digest `known`. Returns a bit for
  /// each other part.
  [[nodiscard]] uint64_t add_to(std::vector<Member>& members, std::span<const uint64_t> known) const;

 private:
  std::array<std::vector<Member>, kMemberParts> parts_;
  MemberDigest digest_;
};

}  // namespace pagepool::directory
