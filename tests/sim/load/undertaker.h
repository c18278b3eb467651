#pragma once

#include "checks/committed_table.h"
#include "pool/pool.h"

namespace pagepool::sim {

/// Declares dead each server that waits for memory which a crash has really taken, as its operator would.
void give_up_lost_memory(Pool& pool, const CommittedTable& table);

}  // namespace pagepool::sim
