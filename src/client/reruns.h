// Lets a program run a batch that failed again, without repeating the writes in it that landed.
//
// The library keeps nothing between the runs, because a program may copy, reorder or drop its requests. Each
// write that landed carries a receipt instead, in its `ticket`, which only a write in doubt otherwise uses.
#pragma once

#include <span>

#include "pagepool/request.hpp"

namespace pagepool {

/// Comes before a run. Makes every request unfinished, except an unchanged write that has a receipt.
void reopen(std::span<Request> batch);

/// Comes after a run, and returns whether every request is `ok`. If so it takes the receipts back, so that
/// the next run is a new one. Otherwise it gives one to each write that has landed.
bool conclude(std::span<Request> batch);

}  // namespace pagepool
