#include "directory/term/member_parts.h"

#include "protocol/codec.h"

namespace pagepool::directory {

Member member_of(const ShardRecord& record) {
  Member member = record.member;
  member.process = record.process;
  member.dead = record.dead;
  return member;
}

MemberParts::MemberParts(const Table& table, Readers readers) {
  std::array<std::vector<Member>, kMemberParts> parts;
  for (const auto& [id, shard] : table.shards()) {
    if (readers == Readers::kShards || !shard.evicted())
      digest_.flip(parts[part_of(id)].emplace_back(member_of(shard.record)));
  }
  std::ranges::transform(parts, parts_.begin(), [&](std::vector<Member>& part) {
    return readers == Readers::kShards ? codec::encode(View{.members = std::move(part)})
                                       : codec::encode(Members{.members = std::move(part)});
  });
}

uint64_t MemberParts::add_to(std::string& encoded, std::span<const uint64_t> known) const {
  uint64_t kept = 0;
  for (size_t index = 0; index < kMemberParts; ++index) {
    if (known.size() == kMemberParts && known[index] == digest_.parts()[index]) {
      kept |= uint64_t{1} << index;
    } else {
      encoded += parts_[index];
    }
  }
  return kept;
}

}  // namespace pagepool::directory
