#pragma once

#include "checks/committed_table.h"
#include "pool/pool.h"

namespace pagepool::sim {

/// Declares dead each server that waits for memory which a crash has really taken, as its operator would.
void give_up_lost_memory(Pool& pool, const CommittedTable& table);

/// Declares current each doubted server whose pages wait because another copy is dead. Pages that have lost
/// no copy must heal with no such word.
void vouch_for_last_copies(Pool& pool, const CommittedTable& table);
/// Lets the pool go on in one zone if `status` says that pages wait for a second, as its operator might.
void give_up_second_zone(Pool& pool);

}  // namespace pagepool::sim
