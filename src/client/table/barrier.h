#pragma once

#include <chrono>

#include "client/table/storage.h"

namespace pagepool::hashing {

/// Notes that the writer `number` has reached `step`, and returns once all have. Throws `retry` after
/// `timeout`, and names those that have not. Any task may stop at any point, and none waits for one that has
/// arrived.
void pass_barrier(const Storage& storage, const Header& header, uint32_t number, uint64_t step,
                  std::chrono::microseconds timeout);

}  // namespace pagepool::hashing
