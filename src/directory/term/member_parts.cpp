#include "directory/term/member_parts.h"

namespace pagepool::directory {

Member member_of(const ShardRecord& record) {
  Member member = record.member;
  member.process = record.process;
  member.dead = record.dead;
  return member;
}

MemberParts::MemberParts(const Table& table) {
  for (const auto& [id, shard] : table.shards())
    digest_.flip(parts_[part_of(id)].emplace_back(member_of(shard.record)));
}

void MemberParts::add_to(View& view, std::span<const uint64_t> known) const {
  for (size_t index = 0; index < kMemberParts; ++index) {
    if (known.size() == kMemberParts && known[index] == digest_.parts()[index]) {
      view.kept_member_parts |= uint64_t{1} << index;
    } else {
      view.members.insert(view.members.end(), parts_[index].begin(), parts_[index].end());
    }
  }
}

}  // namespace pagepool::directory
