#pragma once

#include <array>
#include <span>

#include "directory/table/table.h"
#include "protocol/directory_messages.h"
#include "protocol/member_digest.h"

namespace pagepool::directory {

/// A shard as shards and clients are told of it.
[[nodiscard]] Member member_of(const ShardRecord& record);

/// The table's shards at one moment, cut up as in member_digest.h.
class MemberParts {
 public:
  explicit MemberParts(const Table& table);

  /// Adds to a complete `view` the parts that differ from those of the shard whose digest is `known`.
  void add_to(View& view, std::span<const uint64_t> known) const;

 private:
  std::array<std::vector<Member>, kMemberParts> parts_;
  MemberDigest digest_;
};

}  // namespace pagepool::directory
