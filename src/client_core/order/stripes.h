#pragma once

#include <span>
#include <vector>

#include "pagepool/request.hpp"

namespace pagepool {

/// An order in which to start a batch that is much larger than its `places`: stripe by stripe, where a
/// *stripe* is a stretch of neighbouring pages. Neighbours have the same primary and backup, so their
/// requests share packets all the way, where requests that are taken at random would each travel alone in a
/// large pool. journal/batches-over-many-shards.md.
///
/// Gives the indexes of all requests, and those of each page in the batch's order. Empty if the batch's own
/// order will do.
[[nodiscard]] std::vector<size_t> order_by_stripes(std::span<const Request> batch, size_t places);

}  // namespace pagepool
