// Memory that has passed to a new process may be an old image of a virtual machine.
// docs/internals/protocol/recovery.md.
#pragma once

#include "directory/term/term.h"

namespace pagepool::directory {

/// Sets `may_be_old` and `is_old` of `former`, whose copies the joining shard has.
void note_freshness(ShardRecord& former, const Join& join, const Term& term);
/// Whether the Join has fewer heartbeats than a leader has heard from that member. Then it has been
/// overtaken, or is from an old image of its machine.
[[nodiscard]] bool is_behind(const Term& term, const ShardEntry& member, const Join& join);
/// The servers whose word from an operator would end the wait of some pages.
[[nodiscard]] std::vector<std::string> doubted_servers(const Term& term);
/// Takes an operator's word that the memory which the server has now is the latest that it had.
void declare_current(Term& term, const ServerEntry& server);

}  // namespace pagepool::directory
