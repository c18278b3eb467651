// No turn of a loop may do work that grows with the pages, clients or regions, since accesses wait for it.
// The containers of those count what is done with them, and the simulator holds each turn to a bound.
#pragma once

#include <cstddef>
#include <cstdint>

namespace pagepool {

/// How many items a pass over something that can be large takes in one turn. They take a few microseconds.
inline constexpr size_t kItemsInSlice = 128;

/// How many items this thread has looked up or visited. Nothing may act on it.
inline constinit thread_local uint64_t items_worked_on = 0;

inline void count_work(uint64_t items = 1) { items_worked_on += items; }

}  // namespace pagepool
