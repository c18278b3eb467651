#pragma once

#include "server/shard_context.h"

namespace pagepool {

enum class Cargo : uint8_t { kMessages, kWrites, kCopies };

/// Opens a link to a member, and says who is calling.
[[nodiscard]] inline LinkId dial_peer(const ShardContext& context, ShardId shard,
                                      Cargo cargo = Cargo::kMessages) {
  const Member& member = context.table.members.at(shard);
  const LinkId link = cargo == Cargo::kCopies ? context.network.dial_paced(member.address)
                                              : context.network.dial(member.address);
  const uint64_t own_process = context.table.members.at(context.self).process;
  PeerHello hello{context.self, shard, context.table.life, member.process, own_process};
  hello.heard = context.trails.heard_from(shard);
  if (cargo == Cargo::kWrites) hello.trail = context.trails.unconfirmed(shard);
  context.network.send(link, hello);
  return link;
}

}  // namespace pagepool
