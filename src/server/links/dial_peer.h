#pragma once

#include "server/shard_context.h"

namespace pagepool {

enum class Cargo : uint8_t { kMessages, kCopies };

/// Opens a link to a member, and says who is calling.
[[nodiscard]] inline LinkId dial_peer(const ShardContext& context, ShardId shard,
                                      Cargo cargo = Cargo::kMessages) {
  const Member& member = context.table.members.at(shard);
  const LinkId link = cargo == Cargo::kCopies ? context.network.dial_paced(member.address)
                                              : context.network.dial(member.address);
  const uint64_t own_process = context.table.members.at(context.self).process;
  context.network.send(link, PeerHello{context.self, shard, context.table.life, member.process, own_process,
                                       context.rounds.with(shard)});
  return link;
}

}  // namespace pagepool
