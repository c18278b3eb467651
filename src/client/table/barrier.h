#pragma once

#include <chrono>

#include "client/table/storage.h"

namespace pagepool::hashing {

/// Notes that the writer `number` has reached `step`, and returns once all have. Throws `retry` after
/// `timeout`, and names those that have not, or `sealed` if they no longer can. Any task may stop at any
/// point, and none waits for one that has arrived.
void pass_barrier(const Storage& storage, const Header& header, uint32_t number, uint64_t step,
                  std::chrono::microseconds timeout);

/// The steps go with the table. So before a drop, those who poll the last barrier get time to see it.
void let_waiters_leave();

}  // namespace pagepool::hashing
