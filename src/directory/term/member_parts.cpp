#include "directory/term/member_parts.h"

namespace pagepool::directory {

Member member_of(const ShardRecord& record) {
  Member member = record.member;
  member.process = record.process;
  member.dead = record.dead;
  return member;
}

MemberParts::MemberParts(const Table& table, Evicted evicted) {
  for (const auto& [id, shard] : table.shards()) {
    if (evicted == Evicted::kListed || !shard.evicted())
      digest_.flip(parts_[part_of(id)].emplace_back(member_of(shard.record)));
  }
}

uint64_t MemberParts::add_to(std::vector<Member>& members, std::span<const uint64_t> known) const {
  uint64_t kept = 0;
  for (size_t index = 0; index < kMemberParts; ++index) {
    if (known.size() == kMemberParts && known[index] == digest_.parts()[index]) {
      kept |= uint64_t{1} << index;
    } else {
      members.insert(members.end(), parts_[index].begin(), parts_[index].end());
    }
  }
  return kept;
}

}  // namespace pagepool::directory
