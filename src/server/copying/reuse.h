#pragma once

#include <span>
#include <vector>

#include "server/node_context.h"

namespace pagepool {

/// Whether this node is being filled under a lineage that makes it keep what it gets. Only then may pages
/// leave its remnants: a merge that needs those pulls this node too, and so misses nothing.
[[nodiscard]] bool may_reuse(const NodeContext& context, const Placement& placement);

/// `wanted` are the primary's versions in `range`, all of which must pass may_reuse(). Takes the pages that a
/// remnant has at exactly those versions, and frees the remnants' pages that this node's own have replaced.
void reuse_remnants(NodeContext& context, Range range, std::span<const PageVersion> wanted);

/// The offsets in `range` of the `wanted` pages that this node has at no version as new.
[[nodiscard]] std::vector<uint32_t> lacking_of(const NodeContext& context, Range range,
                                               std::span<const PageVersion> wanted);

/// Whether storing this page would free one in a remnant.
[[nodiscard]] bool replaces_old_page(const NodeContext& context, const PageHeader& page);

}  // namespace pagepool
