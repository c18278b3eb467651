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
  /// Shards get a View. Clients get Members, without the evicted.
  enum class Readers : bool { kShards, kClients };

  MemberParts(const Table& table, Readers readers);

  /// Adds to `encoded`, a message for the readers, the parts that differ from those of whoever has the digest
  /// `known`. Returns a bit for each other part.
  [[nodiscard]] uint64_t add_to(std::string& encoded, std::span<const uint64_t> known) const;

 private:
  std::array<std::string, kMemberParts> parts_;
  MemberDigest digest_;
};

}  // namespace pagepool::directory
