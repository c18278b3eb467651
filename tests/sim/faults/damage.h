#pragma once

#include "faults/faults.h"

namespace pagepool::sim {

/// Flips a bit in one of the copies that `shard` has, and tells the referee.
void flip_stored_bit(World& world, Referee& referee, const ShardProcess& shard, const StoredPage& copy);
/// The same for the present member's copy. It does nothing if there is none.
void flip_stored_bit(World& world, Referee& referee, const ShardProcess& shard, PageKey key);

/// Stalls both servers of a run until they are evicted, in any order and several times, and damages one copy
/// of its pages too late for that to be mended first.
void stall_around_damage(Pool& pool, Referee& referee, Faults& faults, PageKey key);

}  // namespace pagepool::sim
