#pragma once

#include "host/directory_session.h"
#include "host/locator.h"
#include "host/mapping_cache.h"
#include "host/node_links.h"

namespace pagepool {

/// The parts of a host that know the way to each page. A client that has its own links uses them alone, and
/// an agent uses them for all the clients of its machine.
struct Routes {
  /// The link for an access to a page at `location`. Null if there is none yet, and the access must wait.
  [[nodiscard]] NodeLink* choose(PageKey key, const Location& location, Instant now) const;
  [[nodiscard]] bool has_room(const NodeLink& link, bool writes) const;

  Network& network;
  const Lease& lease;
  MappingCache& mappings;
  NodeLinks& nodes;
  Locator& locator;
  DirectorySession& directory;
};

}  // namespace pagepool
