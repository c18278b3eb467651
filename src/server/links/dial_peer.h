#pragma once

#include "server/shard_context.h"

namespace pagepool {

/// Opens a link to a member, and says who is calling.
[[nodiscard]] inline LinkId dial_peer(const ShardContext& context, ShardId shard) {
  const Member& member = context.table.members.at(shard);
  const LinkId link = context.network.dial(member.address);
  const uint64_t own_process = context.table.members.at(context.self).process;
  context.network.send(link, PeerHello{context.self, shard, context.table.life, member.process, own_process});
  return link;
}

}  // namespace pagepool
